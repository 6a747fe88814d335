"""A sitting liar and a retired key forge epoch 0, after it has ended. See `gang.py`.

The tests whose names begin `test_what_remains` show that the forgeries are well made: there they work.
Those from the forged fence on fail at d49268e, and the last five at 11f3d47 too.
"""

import asyncio
import json
import os
import signal
import socket
import subprocess
import threading
import time
from contextlib import suppress
from dataclasses import dataclass, replace
from functools import partial

import httpx
import pytest
from tidewater import Batch, Client, Draft, Header, InvalidError, Sender, Settle, UnansweredError, Venue, wire
from tidewater.charter import Decree
from tidewater.epochs import HandOver
from tidewater.state import FENCE_MARK, SESSION_MARK, NonceRead

from desks import Command, Package, RefusalError
from gang import NOTHING, RETIRED, Gang, Lie, alone, batches_of, changed, encode, frame, hiding, split
from test_hard_recoveries import Unlucky
from workspace import Workspace, venue

OPENING = 1_000_000
FIRST, SECOND, NEW = 100, 20, 3  # Paid in epoch 0, in epoch 1, and by a test.


@dataclass
class Scene:
    """North has paid once in each epoch. `account` and `nonces` were read between the two."""

    net: Workspace
    gang: Gang
    paid_at: int
    account: bytes
    nonces: bytes
    end: HandOver

    @property
    def inside(self) -> Header:
        """A header that epoch 0 could have had."""
        return changed(self.end.header, height=2, first_position=0, transactions=0, decree=None)

    def present(self, header: Header) -> Header:
        """What it would be if epoch 0 went on."""
        return changed(header, height=time.time_ns() // 10**6, timestamp_ms=time.time_ns() // 10**6 + 1)

    def receipts(self, *, beyond: bool) -> Lie:
        def lie(path: str, _query: dict[str, str], body: bytes) -> bytes | None:
            if path != "/v1/batches" or batches_of(body)[0].is_fence:
                return None
            header = self.present(self.inside) if beyond else self.inside
            certified, rest = self.gang.receipt(batches_of(body)[0], header)
            return frame(b"\0", certified) + frame(b"\1\0", wire.unsigned(header.height), rest)

        return lie

    def sessions(self, path: str, _query: dict[str, str], body: bytes) -> bytes | None:
        """Says that the first fence of a venue that has used no nonce has begun a session."""
        if path != "/v1/batches" or not (fence := batches_of(body)[0]).is_fence:
            return None
        leaf = b"\0" + SESSION_MARK + b"\0\1" + fence.digest + b"\0"
        root, proof = alone(wire.digest("state-venue", leaf), fence.venue, 8)
        summary = b"\0" + 2 * NOTHING + root + NOTHING
        header = changed(self.present(self.inside), state=wire.digest("state", summary))
        reply = frame(b"\2\0", wire.unsigned(header.height), summary, leaf, proof)
        return frame(b"\0", self.gang.certify(header)) + reply

    def reads(self, *, beyond: bool) -> Lie:
        def lie(path: str, _query: dict[str, str], _body: bytes) -> bytes | None:
            old = {"/v1/accounts/0": self.account, "/v1/venues/0/nonces": self.nonces}
            if path not in (*old, "/v1/headers/latest"):
                return None
            header, proof = split(old.get(path, self.account))
            return self.gang.certify(self.present(header) if beyond else header) + proof * (path in old)

        return lie

    def empty_log(self, *, first_is_true: bool = False) -> Lie:
        """Epoch 0 with no payment. Its headers link to each other, and only the hand-over does not."""
        headers = [split(self.gang.truth("/v1/headers/1"))[0]] * first_is_true
        previous = headers[0].digest if headers else self.gang.chain
        roots = {"order": wire.digest("order", b""), "results": NOTHING, "resume": wire.digest("resume", b"")}
        for height in range(1 + len(headers), self.end.header.height - 1):
            headers.append(changed(self.inside, height=height, previous=previous, **roots))
            previous = headers[-1].digest

        def lie(path: str, query: dict[str, str], _body: bytes) -> bytes | None:
            if path == "/v1/log" and first_is_true and query["from_height"] == "1":
                return self.gang.truth("/v1/log?from_height=1&limit=1")
            if path == "/v1/log" and (page := headers[int(query["from_height"]) - 1 :]):
                return b"".join(frame(self.gang.certify(one), b"\0\0\0") for one in page[:40])
            if path == "/v1/ancestors":
                page = [*headers, self.end.header][::-1]
                return wire.listed(map(encode, page[: int(query["limit"])]))
            return None

        assert self.paid_at <= len(headers)
        return lie

    def fenced(self, number: int) -> NonceRead:
        """A read of epoch 0, by which a venue had used no nonce and had committed a fence."""
        leaf = b"\0" + FENCE_MARK + b"\1" + NOTHING + b"\0"
        root, path = alone(wire.digest("state-venue", leaf), number, 8)
        summary = b"\0" + 2 * NOTHING + root + NOTHING
        header = changed(self.inside, state=wire.digest("state", summary))
        return NonceRead(header, (), self.gang.certify(header) + summary + leaf + path, generation=1)

    def true_balance(self) -> int:
        return Command(self.net).balance()


@pytest.fixture
def scene(workspace: Workspace) -> Scene:
    workspace.start_network(validators=5, council=True)
    gang, north = Gang(workspace), Command(workspace)
    north.pay("first", FIRST)
    paid_at = workspace.json("nonce 0 0")["receipt"]["height"]
    account, nonces = (
        gang.truth(f"/v1/{path}?min_height={paid_at}") for path in ("accounts/0", "venues/0/nonces")
    )
    workspace.decree({"unseat": RETIRED})
    assert north.pay("second", SECOND) == 1
    end = HandOver.decode(gang.truth("/v1/epochs?from=0")[2:])
    return Scene(workspace, gang, paid_at, account, nonces, end)


@pytest.fixture(params=[Command, Package])
def north(scene: Scene, request: pytest.FixtureRequest) -> Command | Package:
    return request.param(scene.net, "gang.toml")


def test_the_gang_cannot_keep_a_new_client_in_the_old_epoch(scene: Scene, north: Command | Package) -> None:
    scene.gang.lies = [
        hiding,
        scene.sessions,
        scene.receipts(beyond=True),
        scene.reads(beyond=True),
        scene.empty_log(),
    ]
    # With the liar hiding, epoch 1 still has a quorum that says it is the latest.
    assert north.balance() == OPENING - FIRST - SECOND
    assert north.statement() == [-FIRST, -SECOND]
    assert north.pay("new", NEW) == 1
    assert scene.true_balance() == OPENING - FIRST - SECOND - NEW
    assert {"/health", "/v1/epochs"} & set(scene.gang.told)


def test_a_client_that_reaches_only_the_gang_signs_and_believes_nothing(
    scene: Scene, north: Command | Package
) -> None:
    scene.gang.lies, scene.gang.eclipse = (
        [hiding, scene.sessions, scene.receipts(beyond=True), scene.reads(beyond=True)],
        True,
    )
    north.key, north.journal = "net/venues/venue-2.key", "venue-2.journal"
    for attempt in north.balance, lambda: north.pay("new", NEW):
        with pytest.raises(RefusalError, match="epoch_unconfirmed"):
            attempt()
    assert "/v1/batches" not in scene.gang.told


def test_what_remains_a_quorum_of_old_seats_fools_a_client_that_trusts_no_digest(
    scene: Scene, north: Command | Package
) -> None:
    scene.gang.lies, scene.gang.eclipse = [hiding, scene.reads(beyond=True)], True
    scene.gang.members |= {1, 2}
    assert north.balance() == OPENING - FIRST

    north.trust = scene.end.header.digest.hex()
    with pytest.raises(RefusalError, match="untrusted"):
        north.balance()
    # One honest validator is then enough to learn of the hand-over.
    scene.gang.eclipse, scene.gang.members = False, scene.gang.members - {1, 2}
    assert north.balance() == OPENING - FIRST - SECOND


@pytest.mark.parametrize("desk", [Command, Package])
def test_what_remains_an_honest_validator_that_missed_the_hand_over_completes_that_quorum(
    workspace: Workspace, desk: type[Command | Package]
) -> None:
    """Of four validators one lies, one is replaced, and one has been cut off since before that."""
    net = workspace
    net.start_network(council=True)
    gang, validators = Gang(net), json.loads((net.folder / "net/localnet.json").read_text())["validators"]

    def run_node(folder: str) -> subprocess.Popen[bytes]:
        command = ["tidewater", "node", "--config", net.folder / folder / "config.toml"]
        net.callback((node := net.enter_context(subprocess.Popen(command))).kill)
        return node

    with socket.create_server(("127.0.0.1", 0)) as peers, socket.create_server(("127.0.0.1", 0)) as api:
        address, url = f"127.0.0.1:{peers.getsockname()[1]}", f"http://127.0.0.1:{api.getsockname()[1]}"
    net.run(f"keygen validator spare --address {address} --api {url}")
    net.run(f"setup spare --genesis genesis.toml --chain-id {gang.chain.hex()} --number 4")
    spare = run_node("spare")
    account, nonces = (gang.truth(f"/v1/{path}?min_height=1") for path in ("accounts/0", "venues/0/nonces"))
    os.kill(validators[1]["pid"], signal.SIGKILL)
    net.decree({"unseat": 3}, {"seat": 4, "files": ["spare/validator.toml"]})
    scene = Scene(net, gang, 0, account, nonces, HandOver.decode(gang.truth("/v1/epochs?from=0")[2:]))
    # Validator 1 comes back, and reaches none of the others.
    spare.kill()
    for number in 0, 2, 3:
        with suppress(ProcessLookupError):
            os.kill(validators[number]["pid"], signal.SIGKILL)
    cut_off, latest = run_node("net/validator-1"), None
    while latest is None:
        assert cut_off.poll() is None
        time.sleep(0.1)
        with suppress(httpx.HTTPError):
            latest = gang.truth("/v1/epochs?from=0", validator=1)[0]
    assert latest == 0

    gang.lies = [hiding, scene.sessions, scene.receipts(beyond=True), scene.reads(beyond=True)]
    assert desk(net, "gang.toml").pay("new", NEW) == 0


@pytest.mark.parametrize("beyond", [False, True])
def test_a_receipt_from_before_an_ids_epoch_is_refused(
    scene: Scene, north: Command | Package, beyond: bool
) -> None:
    scene.gang.lies = [scene.receipts(beyond=beyond)]
    paid = 0
    while "/v1/batches" not in scene.gang.told:  # The liar is the nearest, but a client may try another.
        assert north.pay(f"new-{paid}", NEW) == 1
        assert (paid := paid + 1) < 20
    assert scene.true_balance() == OPENING - FIRST - SECOND - paid * NEW


def test_a_batch_is_not_called_expired_by_an_old_epochs_clock(scene: Scene, north: Command | Package) -> None:
    def lie(path: str, _query: dict[str, str], body: bytes) -> bytes | None:
        if path != "/v1/batches":
            return None
        header, proof = split(scene.nonces)
        sent.add((batch := batches_of(body)[0]).digest)
        header = changed(header, timestamp_ms=batch.valid_until_ms + 1)
        return frame(b"\0", scene.gang.certify(header)) + frame(b"\2\0", wire.unsigned(header.height), proof)

    sent, paid = set(), 0
    scene.gang.lies = [lie]
    while not sent:
        assert north.pay(f"new-{paid}", NEW) == 1
        assert (paid := paid + 1) < 20
    # One that believed it would have signed the cycle again.
    assert Command(scene.net).statement() == [-FIRST, -SECOND, *[-NEW] * paid]
    assert scene.net.json(f"nonce 0 {1 + paid}")["receipt"]["batch"] in {one.hex() for one in sent}


@pytest.mark.parametrize("beyond", [False, True])
def test_no_read_goes_behind_the_hand_over(scene: Scene, north: Command | Package, beyond: bool) -> None:
    scene.gang.lies = [scene.reads(beyond=beyond)]
    assert north.balance() == OPENING - FIRST - SECOND
    assert scene.gang.told


def test_nor_does_a_read_that_takes_any_height(scene: Scene) -> None:
    scene.gang.lies, scene.gang.first_for = [scene.reads(beyond=False)], "/v1/accounts/0"
    read = Package(scene.net, "gang.toml").run(lambda client: client.account(0, at_least=0))
    assert read.header.height >= scene.end.header.height
    assert scene.gang.told


def test_a_statement_is_not_read_from_a_forged_log(scene: Scene, north: Command | Package) -> None:
    scene.gang.lies, scene.gang.first_for = [scene.empty_log()], "/v1/log"
    assert north.statement() == [-FIRST, -SECOND]
    assert "/v1/log" in scene.gang.told


def test_every_old_key_together_invents_no_committee(scene: Scene, north: Command | Package) -> None:
    true = scene.end.decree.encoded
    at = true.index(bytes([1, 1, RETIRED, 0]), 65)  # One order, which unseats, and no contribution.
    false = true[: at + 2] + b"\1" + true[at + 3 :]
    header = changed(scene.end.header, decree=Decree.read(wire.Reader(false)).digest)
    page = b"\1\1" + scene.gang.certify(header, tuple(range(5))) + false
    scene.gang.lies = [
        lambda path, query, _: page if (path, query) == ("/v1/epochs", {"from": "0"}) else None
    ]
    north.trust = scene.end.header.digest.hex()
    assert north.balance() == OPENING - FIRST - SECOND
    assert scene.gang.told


def test_forged_history_is_refused_by_the_books_and_the_audit(scene: Scene) -> None:
    net, gang = scene.net, scene.gang
    gang.lies, gang.eclipse = [hiding, scene.empty_log(), scene.reads(beyond=True)], True
    gang.members |= {1, 2}
    net.run(f"history export forged --genesis gang.toml --until {scene.paid_at}")
    net.run("epochs --epochs cache")
    for known in "", "--epochs cache":
        assert net.error_code(f"index --history forged --until now {known}") == "bad_history"
        assert net.attempt(f"audit --history forged {known}").returncode != 0
    net.run("index --until now")
    assert [line["amount"] for line in net.json("books statement 0")["lines"]] == [str(-FIRST), str(-SECOND)]


def test_a_draft_proves_nothing_by_an_old_epochs_keys(scene: Scene) -> None:
    net = scene.net
    net.write("trade.jsonl", '{"settle": [[0, -985], [2000, 985]]}')
    net.run(f"cosign draft trade.jsonl --cosigner 0 --out true {venue(1)} --id T")
    true = Draft.verify_offline(net.genesis(), (net.folder / "true").read_bytes())
    old = replace(true, reads=((0, scene.account),))
    (net.folder / "old").write_bytes(old.encode())
    assert 0 in true.accounts(net.genesis())
    assert old.accounts(net.genesis()) == {}
    assert "YOU MAY PAY 985" in net.run("cosign review old --venue 0")


@pytest.mark.anyio
async def test_staying_sure_of_the_epoch_costs_a_cycle_no_request(scene: Scene) -> None:
    net, asked = scene.net, []
    scene.gang.members, scene.gang.lies = set(range(5)), [lambda path, *_: asked.append(path)]
    async with Client(net.genesis("gang-python.toml")) as client:
        with Venue(client, net.key(0), net.folder / "venue-0.journal") as desk:
            await desk.settle("the first", [Settle({0: -1, 1: 1})])
            asked.clear()
            confirmations = set()
            for cycle in range(1000):  # Health checks alone must renew the confirmation, twice.
                await desk.settle(str(cycle), [Settle({0: -1, 1: 1})])
                if len(confirmations := confirmations | {client._follower._confirmed}) == 3:
                    break
    assert len(confirmations) == 3
    assert "/v1/batches" in asked
    assert "/v1/epochs" not in asked


def test_a_forged_receipt_verifies_only_offline_and_with_a_warning(scene: Scene) -> None:
    net, payment = scene.net, Settle([(0, -985_000), (2000, 985_000)])
    batch = Batch.sign(net.genesis(), net.key(0), [payment], first_nonce=7, valid_until_ms=1 << 50)
    for name, header in ("inside", scene.inside), ("beyond", scene.present(scene.inside)):
        (net.folder / name).write_bytes(b"".join(scene.gang.receipt(batch, header)))
    # With only the genesis, nothing offline can tell that epoch 0 has ended.
    assert net.json("verify beyond --offline")["epoch_ended"] is False
    assert net.json("verify beyond --offline")["epoch_unconfirmed"] is True
    assert net.run("verify beyond --offline").startswith("NOT CHECKED")
    assert net.error_code(f"verify beyond --offline --trust {scene.end.header.digest.hex()}") == "untrusted"
    net.run("epochs --epochs cache")
    assert net.error_code("verify beyond --offline --epochs cache") == "false_receipt"
    assert net.json("verify inside --offline --epochs cache")["epoch_ended"] is True

    for name in "inside", "beyond":
        assert net.error_code(f"verify {name}") == "false_receipt"
        with pytest.raises(InvalidError):
            Package(net).run(partial(Client.verify_receipt, encoded=(net.folder / name).read_bytes()))
    forged = split((net.folder / "inside").read_bytes())[0]
    assert Package(net).run(lambda client: client.ancestor(forged.height)) not in (None, forged.digest)


@pytest.mark.parametrize("desk", [Command, Package])
def test_a_forged_fence_does_not_make_a_cosigner_forget_what_it_signed(
    scene: Scene, desk: type[Command | Package]
) -> None:
    """The drafter shows that its first draft was fenced, and offers a renewal that has expired already."""
    net, north, trade = scene.net, desk(scene.net), [Settle({0: -NEW, 2000: NEW})]

    async def draft(client: Client, read: NonceRead, life_s: int) -> Draft:
        terms = {"first_nonce": 0, "valid_for_s": life_s, "chain_time_ms": read.header.timestamp_ms}
        return Draft(Sender(client, net.key(1)).draft(trade, [0], **terms), read, hand_overs=(scene.end,))

    drafter = Package(net)
    read = drafter.run(lambda client: client.nonces(1))
    signed = north.cosign("deal", drafter.run(lambda client: draft(client, read, 600)))
    with suppress(RefusalError):
        north.cosign("deal", drafter.run(lambda client: draft(client, scene.fenced(1), 0)))
        assert north.conclude("deal") == "expired"
    drafter.run(lambda client: client.submit([signed.batch]))
    assert (north.conclude("deal"), scene.true_balance()) == ("committed", OPENING - FIRST - SECOND - NEW)


def test_a_client_that_reaches_only_the_gang_finds_no_receipt(scene: Scene, north: Command | Package) -> None:
    net, payment = scene.net, Settle([(2000, -985_000), (0, 985_000)])
    batch = Batch.sign(net.genesis(), net.key(1), [payment], first_nonce=7, valid_until_ms=1 << 50)
    found = b"\0" + b"".join(scene.gang.receipt(batch, scene.present(scene.inside)))
    scene.gang.lies = [hiding, lambda path, *_: found if path == "/v1/venues/1/nonces/7" else None]
    scene.gang.eclipse = True
    with pytest.raises(RefusalError, match="epoch_unconfirmed"):
        north.is_used(1, 7)


def test_a_digest_that_was_trusted_long_ago_lets_no_forged_history_into_the_books(scene: Scene) -> None:
    """The chain id is what `tidewater epochs` gave as the digest to trust, while epoch 0 lasted."""
    net, gang = scene.net, scene.gang
    gang.lies, gang.eclipse = [hiding, scene.empty_log(), scene.reads(beyond=True)], True
    gang.members |= {1, 2}
    net.run(f"history export forged --genesis gang.toml --until {scene.paid_at}")
    line = f"index --history forged --until {scene.paid_at} --trust {gang.chain.hex()}"
    assert net.error_code(line) == "bad_history"


@pytest.mark.parametrize("desk", [Command, Package])
def test_a_client_that_reaches_only_the_gang_is_not_told_who_keeps_an_account(
    workspace: Workspace, desk: type[Command | Package]
) -> None:
    """The statement is of epoch 0, which is known to have ended. The gang hides that epoch 1 has too."""
    net = workspace
    ledger = 'venues = 4\nassets = ["USD"]\naccounts = [{count = 1, asset = 0, venue = 1, balance = 9}]'
    net.start_network(ledger, validators=5, council=True)
    gang = Gang(net)
    for number, line in enumerate(['{"open": {"asset": 0}}', '{"settle": [[0, -9], [1, 9]]}']):
        net.write("cycle.jsonl", line)
        [paid] = net.json(f"submit cycle.jsonl {venue(number)} --id only")["batches"]
    net.run("keygen venue new")
    net.decree({"rekey": 2, "files": ["new/venue.toml"]})
    first = gang.truth("/v1/epochs?from=0")
    net.decree({"unseat": RETIRED})
    assert desk(net).statement(paid["height"]) == [9]

    # By this, venue 1 keeps account 1 as well.
    balances, profiles = bytes(8 * 16), b"\1\2\0\1\0\0\0\0"
    balances_root, balances_path = alone(wire.digest("state-balances", balances), 0, 14)
    profiles_root, profiles_path = alone(wire.digest("state-profiles", profiles), 0, 11)
    summary, end = b"\2" + balances_root + profiles_root + 2 * NOTHING, HandOver.decode(first[2:]).header
    place = {"epoch": 1, "height": 1 << 30, "first_position": 1 << 30, "decree": None}
    header = gang.certify(changed(end, state=wire.digest("state", summary), **place))
    read = header + summary + b"\1" + balances + balances_path + profiles + profiles_path
    lies = {"/health": b'{"epoch": 1}', "/v1/epochs": first, "/v1/accounts/1": read}
    gang.lies, gang.eclipse = [lambda path, *_: lies.get(path)], True
    with pytest.raises(RefusalError, match="epoch_unconfirmed"):
        assert desk(net, "gang.toml").statement(paid["height"]) == []


def test_a_file_that_is_true_only_when_it_is_read_again_does_not_enter_the_books(scene: Scene) -> None:
    """A named pipe stands for a store that gives the forged file first, and the true one after that."""
    net, gang = scene.net, scene.gang
    gang.lies, gang.eclipse = [hiding, scene.empty_log(first_is_true=True), scene.reads(beyond=True)], True
    gang.members |= {1, 2}
    net.run(f"history export store --genesis gang.toml --until {scene.paid_at}")
    net.run(f"history export true --until {scene.paid_at}")
    [file], [true] = (list((net.folder / name).rglob("*.zst")) for name in ("store", "true"))
    forged = file.read_bytes()
    file.unlink()
    os.mkfifo(file)

    def serve() -> None:
        with file.open("wb") as pipe:
            true.rename(file)
            pipe.write(forged)

    threading.Thread(target=serve, daemon=True).start()
    assert net.error_code(f"index --history store --until {scene.paid_at}") == "bad_history"
    net.run("index --until now")
    assert [line["amount"] for line in net.json("books statement 0")["lines"]] == [str(-FIRST), str(-SECOND)]


def test_a_lookup_takes_no_receipt_that_was_forged_inside_an_ended_epoch(
    scene: Scene, north: Command | Package
) -> None:
    net, payment, path = scene.net, Settle([(2000, -985_000), (0, 985_000)]), "/v1/venues/1/nonces/7"
    batch = Batch.sign(net.genesis(), net.key(1), [payment], first_nonce=7, valid_until_ms=1 << 50)
    found = b"\0" + b"".join(scene.gang.receipt(batch, scene.inside))
    scene.gang.lies, scene.gang.first_for = [lambda asked, *_: found if asked == path else None], path
    assert not north.is_used(1, 7)
    assert north.is_used(0, 0)
    assert path in scene.gang.told


@pytest.mark.parametrize("desk", [Command, Package])
def test_an_id_that_was_begun_in_an_ended_epoch_gets_no_forged_receipt(
    workspace: Workspace, desk: type[Command | Package]
) -> None:
    net = workspace
    net.start_network(validators=5, council=True)
    gang = Gang(net)

    async def begin() -> None:
        async with Unlucky(net.genesis()) as unlucky:
            with Venue(unlucky, net.key(0), net.folder / "venue-0.journal") as desk:
                for number in range(20):
                    with pytest.raises(UnansweredError):
                        await desk.settle(str(number), [Settle({0: -NEW, 2000: NEW})])

    asyncio.run(begin())
    net.decree({"unseat": RETIRED})
    scene = Scene(net, gang, 0, b"", b"", HandOver.decode(gang.truth("/v1/epochs?from=0")[2:]))
    gang.lies, paid = [scene.receipts(beyond=False)], 0
    while not gang.told:
        assert desk(net, "gang.toml").pay(str(paid), NEW) == 1
        paid += 1
    assert scene.true_balance() == OPENING - paid * NEW


def test_an_old_digest_gets_no_balance_from_the_gang(scene: Scene, north: Command | Package) -> None:
    scene.gang.lies, scene.gang.eclipse = [hiding, scene.reads(beyond=True)], True
    north.trust = scene.gang.chain.hex()
    with pytest.raises(RefusalError, match="epoch_unconfirmed"):
        north.balance()


def test_nor_does_a_read_that_takes_any_height_get_one(scene: Scene) -> None:
    scene.gang.lies, scene.gang.eclipse = [hiding, scene.reads(beyond=True)], True
    with pytest.raises(RefusalError, match="epoch_unconfirmed"):
        Package(scene.net, "gang.toml").run(lambda client: client.account(0, at_least=0))


def test_a_review_does_not_take_a_drafts_word_for_the_epoch(scene: Scene) -> None:
    """The drafter leaves the hand-over out, so that a proof of the ended epoch would pass."""
    net = scene.net
    net.write("trade.jsonl", '{"settle": [[0, -985], [2000, 985]]}')
    net.run(f"cosign draft trade.jsonl --cosigner 0 --out true {venue(1)} --id T")
    true = Draft.verify_offline(net.genesis(), (net.folder / "true").read_bytes())
    (net.folder / "old").write_bytes(Draft(true.batch, reads=((0, scene.account),)).encode())
    assert "YOU MAY PAY 985" in net.run("cosign review old --venue 0")
    assert net.run("cosign review old --venue 0 --offline").startswith("NOT CHECKED")
