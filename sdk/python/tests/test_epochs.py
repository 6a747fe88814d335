"""Changes of epoch: the shared vectors, and a venue that runs on while a real council changes its chain.

What retired keys and thieves try is in `check/attacks`.
"""

import asyncio
import json
import subprocess
from collections.abc import Callable, Iterator
from contextlib import ExitStack
from itertools import count
from pathlib import Path
from typing import Any

import pytest
from network import OPENING_BALANCE, PROGRAM, Network, localnet

from tidewater import (
    Client,
    Draft,
    Epochs,
    Genesis,
    InvalidError,
    Key,
    Receipt,
    Record,
    RekeyedError,
    Settle,
    UnknownEpochError,
    UntrustedError,
    Venue,
    wire,
)
from tidewater.epochs import HandOver
from tidewater.header import read_certified
from tidewater.state import read_council_proof

VECTORS = json.loads((Path(__file__).parents[3] / "vectors/epochs.json").read_text())
GENESIS = Genesis(VECTORS["genesis"])
HAND_OVERS = [HandOver.decode(bytes.fromhex(one["bytes"])) for one in VECTORS["hand_overs"]]
PAYMENT = Settle({0: -1, 1: 1})


def knowing(known: int) -> Epochs:
    return Epochs.of(GENESIS, HAND_OVERS[:known])


def passes(verify: Callable[[], object]) -> bool:
    try:
        verify()
    except InvalidError:
        return False
    return True


def test_each_hand_over_gives_the_same_charter() -> None:
    assert GENESIS.chain.hex() == VECTORS["chain_id"]
    for known, expected in enumerate(VECTORS["hand_overs"], 1):
        epochs, charter = knowing(known), expected["next"]["charter"]
        assert epochs.digest.hex() == expected["digest"]
        validators = [
            [at, {"key": one.key.hex(), "name": one.name}] for at, one in epochs.latest.validators.items()
        ]
        assert sorted(validators) == charter["validators"]
        assert [one.key.hex() for one in epochs.latest.venues] == [one["key"] for one in charter["venues"]]
        assert sorted(epochs.latest.removed) == charter["removed"]


@pytest.mark.parametrize("case", VECTORS["hand_over_cases"], ids=lambda case: case["why"])
def test_hand_overs(case: Any) -> None:
    epochs = knowing(case["known"])
    assert passes(lambda: epochs.push(HandOver.decode(bytes.fromhex(case["bytes"])))) == case["valid"]


@pytest.mark.parametrize("case", VECTORS["header_cases"], ids=lambda case: case["why"])
def test_headers(case: Any) -> None:
    reader = wire.Reader(bytes.fromhex(case["bytes"]))
    assert passes(lambda: read_certified(reader, knowing(case["known"]))) == case["valid"]


def test_the_log_and_the_councils_state() -> None:
    records = [Record.verify_offline(knowing(2), bytes.fromhex(one["record"])) for one in VECTORS["heights"]]
    assert [(one.account, one.delta) for one in records[0].movements() if one.cause == "listing"] == [
        (602, 1000)
    ]
    for case in VECTORS["council_reads"]:
        reader, expected = wire.Reader(bytes.fromhex(case["bytes"])), case["next_height_finds"]
        read = read_council_proof(reader, read_certified(reader, knowing(2)))
        assert (read.serial, list(read.suspended)) == (expected["serial"], expected["suspended"])
        assert (len(read.pending), len(read.assets)) == (len(expected["pending"]), len(expected["assets"]))


def test_a_file_of_hand_overs_never_shrinks_and_must_have_the_trusted_one(tmp_path: Path) -> None:
    file, latest = tmp_path / "epochs", knowing(2).digest
    knowing(1).save(file)
    with pytest.raises(UntrustedError):
        Epochs.load(GENESIS, file, trust=latest)
    for known in 2, 1:
        knowing(known).save(file)
    assert Epochs.load(GENESIS, file, trust=latest).latest.epoch == 2


class Council(ExitStack):
    """One councillor, whose decrees venue 3 hands in."""

    def __init__(self, network: Network) -> None:
        super().__init__()
        self.network, self.folder = network, network.genesis_file.parent

    def run(self, *arguments: object) -> Any:
        command = [PROGRAM, *map(str, arguments), "--json"]
        return json.loads(subprocess.check_output(command, cwd=self.folder))

    def decree(self, *orders: object) -> None:
        """Waits for the new epoch."""
        (self.folder / "orders").write_text("\n".join(map(json.dumps, orders)))
        cache, key = ("--epochs", "cache"), self.network.description["council"][0]["key_file"]
        digest = self.run("council", "draft", "orders", "--out", "decree", *cache)["digest"]
        self.run("council", "sign", "decree", "--key", key, "--agree", digest, "--out", "decree")
        desk = "--key", self.network.key_files[3], "--journal", "clerk", "--id", digest
        self.run("council", "submit", "decree", *desk, *cache)
        while self.run("epochs", *cache)["pending"]:
            pass

    def replace(self, old: int) -> None:
        spare = self.network.description["spares"][old]
        process = self.enter_context(subprocess.Popen(spare["command"], stderr=subprocess.DEVNULL))
        self.callback(process.kill)
        self.decree({"unseat": old}, {"seat": spare["number"], "files": [spare["contribution"]]})

    def rekey(self, venue: int) -> Key:
        subprocess.check_call([PROGRAM, "keygen", "venue", f"new-{venue}"], cwd=self.folder)
        self.decree({"rekey": venue, "files": [f"new-{venue}/venue.toml"]})
        return Key.load(self.folder / f"new-{venue}/venue.key")


@pytest.fixture
def council(tmp_path: Path) -> Iterator[Council]:
    with localnet(tmp_path / "net", "--council", "1/1", "--spares", "4") as net, Council(net) as council:
        yield council


@pytest.mark.anyio
async def test_a_venue_needs_no_restart_while_every_validator_is_replaced(council: Council) -> None:
    genesis, key, cache = council.network.genesis, council.network.keys[0], council.folder / "ours"
    changes = asyncio.create_task(asyncio.to_thread(lambda: list(map(council.replace, range(4)))))
    async with Client(genesis, epochs_file=cache) as client:
        with Venue(client, key, council.folder / "journal") as venue:
            for paid in count(1):
                [receipt] = await venue.settle(str(paid), [PAYMENT])
                if changes.done() and (changes.result() and receipt.header.epoch == 4):
                    break
        saved, digest = receipt.saved(client.epochs), client.epochs.digest
        statement = client.statement(0, until=receipt.header.height)
        assert sum([len(movements) async for _, movements in statement]) == 2 * paid
        assert (await client.council()).pending == ()

    async with Client(genesis, epochs_file=cache, trust=digest) as later:
        account = (await later.account(1)).account
        assert account
        assert account.balance == OPENING_BALANCE + paid
    assert Receipt.verify_offline(genesis, saved) == receipt
    with pytest.raises(UnknownEpochError):
        Receipt.verify_offline(genesis, receipt.encoded)
    (council.folder / "saved").write_bytes(saved)
    assert council.run("verify", "saved", "--trust", digest.hex())["epoch"] == 4


@pytest.mark.anyio
async def test_a_draft_survives_a_new_key_for_each_signer(council: Council) -> None:
    network, trade = council.network, [Settle({2000: -7, 0: 7})]
    ours, theirs = council.folder / "ours", council.folder / "theirs"
    async with Client(network.genesis) as north, Client(network.genesis) as south:
        with (
            Venue(north, network.keys[0], ours) as drafter,
            Venue(south, network.keys[1], theirs) as cosigner,
        ):
            draft = await drafter.draft("deal", trade, [1], valid_for_s=300)
            await cosigner.cosign("deal", draft, longest_s=600)
            keys = [await asyncio.to_thread(council.rekey, venue) for venue in (0, 1)]
            with pytest.raises(RekeyedError):
                await drafter.settle("late", [PAYMENT])

    async with Client(network.genesis) as north, Client(network.genesis) as south:
        with Venue(north, keys[0], ours) as drafter, Venue(south, keys[1], theirs) as cosigner:
            with pytest.raises(InvalidError):
                await cosigner.cosign("deal", draft, longest_s=600)
            again = Draft.verify_offline(network.genesis, (await drafter.draft("deal", trade, [1])).encode())
            assert again.batch.digest == draft.batch.digest
            signed = await cosigner.cosign("deal", again, longest_s=600)
            receipt = await drafter.conclude("deal", [signed])
            assert isinstance(receipt, Receipt)
            assert await cosigner.conclude("deal") == receipt
