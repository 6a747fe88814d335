"""North's key is stolen, and the council gives it another. The thief knows how ids and nonces work.

The last three tests fail at d49268e, and the one before them at 11f3d47.
"""

import asyncio
import json
import shutil
import time
from functools import partial

import pytest
from tidewater import Batch, Client, IdReusedError, Key, Noop, Sender, Settle, UnansweredError, Venue

from desks import Command, Package, RefusalError
from test_hard_recoveries import Unlucky
from workspace import Workspace

OLD_KEY, OPENING = "net/venues/venue-0.key", 1_000_000


@pytest.fixture(params=[Command, Package])
def north(workspace: Workspace, request: pytest.FixtureRequest) -> Command | Package:
    workspace.start_network(council=True)
    north = request.param(workspace)
    assert north.pay("rent", 100) == 0
    return north


def rekey(north: Command | Package) -> None:
    north.net.run("keygen venue new")
    north.net.decree({"rekey": 0, "files": ["new/venue.toml"]})
    with pytest.raises(RefusalError, match="rekeyed"):
        north.pay("late", 1)
    north.key = "new/venue.key"


def steal(net: Workspace) -> int:
    """Pays 1 under an id that North will use, and takes the highest nonce. Returns the first height."""
    shutil.copy(net.folder / "venue-0.journal", net.folder / "thief.journal")
    Command(net, journal="thief.journal").pay("wages", 1)
    until_ms = time.time_ns() // 10**6 + 60_000
    terms = {"first_nonce": 2**64 - 1, "valid_until_ms": until_ms}
    last = Batch.sign(net.genesis(), net.key(0), [Noop()], **terms)
    Package(net).run(lambda client: client.submit([last]))
    return net.json("nonce 0 1")["receipt"]["height"]


def test_a_lost_journal_is_rebuilt_across_a_new_key(north: Command | Package) -> None:
    rekey(north)
    assert north.pay("wages", 20) == 1
    north.journal = "rebuilt.journal"
    with pytest.raises(RefusalError, match="foreign_label"):
        north.recover()
    assert north.recover(OLD_KEY) == 0
    assert [north.pay("rent", 100), north.pay("wages", 20), north.pay("tax", 3)] == [0, 1, 1]
    assert north.statement() == [-100, -20, -3]


@pytest.mark.parametrize("journal_is_lost", [False, True])
def test_a_thief_neither_claims_an_id_nor_uses_up_the_nonces(
    north: Command | Package, journal_is_lost: bool
) -> None:
    stolen_at = steal(north.net)
    rekey(north)
    if journal_is_lost:
        north.journal = "rebuilt.journal"
        assert north.recover(OLD_KEY, disown_from=stolen_at) == 2
    else:
        assert north.recover(disown_from=1) == 2
    assert [north.pay("rent", 100), north.pay("wages", 20), north.pay("wages", 20)] == [0, 1, 1]
    assert north.statement() == [-100, -1, -20]


def test_a_thief_that_fills_every_run_does_not_spoil_the_venues_number(north: Command | Package) -> None:
    """Its runs are too far apart to be joined. A draft needs a new run, for its note."""
    net, genesis, key = north.net, north.net.genesis(), north.net.key(0)
    runs = [
        Batch.sign(genesis, key, [Noop()], first_nonce=n << 52, valid_until_ms=1 << 50)
        for n in range(1, 4096)
    ]
    for start in range(0, len(runs), 512):
        Package(net).run(partial(Client.submit, batches=runs[start : start + 512]))
    rekey(north)

    async def use_more_runs(client: Client) -> None:
        sender = Sender(client, Key.load(net.folder / north.key))
        await sender.settle([sender.sign([Noop()], first_nonce=n << 52 | 2)[0] for n in range(1, 901)])

    Package(net).run(use_more_runs)
    assert north.recover(disown_from=1) == 4095
    net.write("trade.jsonl", '{"settle": [[0, -9], [2000, 9]]}')
    files = f"--key {north.key} --journal {north.journal} --timeout 40"
    net.run(f"cosign draft trade.jsonl --cosigner 1 --out draft --id deal {files}")
    assert north.pay("wages", 20) == 1
    read = Package(net).run(lambda client: client.nonces(0))
    assert (len(read.used), read.max_runs) == (4997, 5120)


def divert(north: Command | Package, cycle: list[Settle | Noop]) -> None:
    """North's `wages` reach only a liar. The thief pays 7 with the last batch's label and nonce."""
    net, journal = north.net, north.net.folder / north.journal

    async def begin() -> list[Batch]:
        async with Unlucky(net.genesis()) as unlucky:
            with Venue(unlucky, net.key(0), journal) as venue, pytest.raises(UnansweredError):
                await venue.settle("wages", cycle)
        return unlucky.kept

    kept = asyncio.run(begin())
    terms = {"first_nonce": kept[-1].nonces.start, "valid_until_ms": 1 << 50, "label": kept[-1].label}
    theft = Batch.sign(net.genesis(), net.key(0), [Settle({0: -7, 4000: 7})], **terms)
    Package(net).run(lambda client: client.submit([theft]))


def test_a_thiefs_batch_is_not_taken_for_a_cycle_by_its_label(north: Command | Package) -> None:
    divert(north, [Settle({0: -20, 2000: 20})])
    with pytest.raises(RefusalError, match="journal_behind"):
        north.pay("wages", 20)
    rekey(north)
    assert north.recover(disown_from=1) == 1
    north.pay("wages", 20)
    assert north.statement() == [-100, -7, -20]


def test_nor_is_it_taken_for_that_cycle_by_a_recovery(north: Command | Package) -> None:
    """North does not yet know of the theft, so it disowns nothing."""
    net = north.net
    divert(north, [Settle({0: -20, 2000: 20})])
    if isinstance(north, Command):
        net.attempt(f"journal recover --key {OLD_KEY} --journal {north.journal}")
    else:
        north.recover()

    async def job(client: Client) -> None:
        with Venue(client, net.key(0), net.folder / north.journal) as venue, pytest.raises(IdReusedError):
            await venue.resume("wages")

    Package(net).run(job)


def test_nor_is_it_taken_for_part_of_a_cycle_by_a_recovery(north: Command | Package) -> None:
    net, cycle = north.net, [*[Noop()] * 1024, Settle({0: -20, 2000: 20})]
    divert(north, cycle)
    north.journal = "rebuilt.journal"
    north.recover()
    if isinstance(north, Command):
        net.write("cycle.jsonl", 1024 * '{"noop": {}}\n' + json.dumps({"settle": [[0, -20], [2000, 20]]}))
        line = f"submit cycle.jsonl --key {OLD_KEY} --journal {north.journal} --id wages"
        assert net.error_code(line) == "id_reused"
        return

    async def job(client: Client) -> None:
        with Venue(client, net.key(0), net.folder / north.journal) as venue, pytest.raises(IdReusedError):
            await venue.settle("wages", cycle)

    north.run(job)
