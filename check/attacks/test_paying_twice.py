"""The second payments that the documents admitted at 34ef07c, and two that they did not.

Each of these happened at 34ef07c. The slow clock's is in `test_slow_clock.py`, and the new chain's in
`test_old_chain.py`.
"""

import asyncio
import json
import os
import shutil
import signal

import pytest
from tidewater import Batch, Sender, Settle

from desk import Desk, offer, payment
from test_liar import start_liar
from workspace import Workspace, venue

pytestmark = pytest.mark.anyio


async def test_a_disk_is_rolled_back_and_an_id_is_repeated_at_once(desks: list[Desk]) -> None:
    async def play(desk: Desk) -> int:
        await desk.pay("only", 1, 1)
        snapshot = desk.path("only").read_bytes()
        await desk.begin("only", 2, [payment(desk.number, 10)])
        kept = await desk.begin("only", 3, [payment(desk.number, 100)])
        desk.path("only").write_bytes(snapshot)
        assert await desk.pay("only", 3, 100) is None
        await desk.client.submit(kept)
        return await desk.paid()

    assert [await play(desk) for desk in desks] == [101, 101]


async def test_a_machine_is_restored_with_its_memory_long_after_everything_has_committed(
    desks: list[Desk],
) -> None:
    """No batch is kept back, there is no gap, and over 20 s pass. The program has been running all along."""
    desk = desks[1]
    with desk.open("only") as restored:
        await restored.settle(1, [payment(1, 1)])
        shutil.copy(desk.path("only"), desk.path("future"))
        with desk.open("future") as future:
            receipts = [await future.settle(2, [payment(1, 10)]), await future.settle(3, [payment(1, 100)])]
        await asyncio.sleep(30)
        # The cycle that is now due, and the two that it thinks it has still to pay.
        due = (4, 1000), (2, 10), (3, 100)
        _, *again = await asyncio.gather(*(restored.settle(n, [payment(1, amount)]) for n, amount in due))
    assert (again, await desk.paid()) == (receipts, 1111)


async def test_the_command_on_such_a_machine_has_only_its_old_journal(desks: list[Desk]) -> None:
    desk = desks[0]
    await desk.pay("only", 1, 1)
    shutil.copy(desk.path("only"), desk.path("future"))
    told = [await desk.pay("future", number, amount) for number, amount in ((2, 10), (3, 100))]
    await asyncio.sleep(30)
    told += [await desk.pay("only", number, amount) for number, amount in ((4, 1000), (2, 10), (3, 100))]
    assert (told, await desk.paid()) == ([None] * 5, 1111)


async def test_a_journal_is_lost_during_its_first_cycles(desks: list[Desk]) -> None:
    async def play(desk: Desk) -> int:
        await desk.begin("lost", 1, [payment(desk.number, 10)])
        kept = await desk.begin("lost", 2, [payment(desk.number, 100)])
        assert await desk.pay("new", 2, 100) is None
        await desk.client.submit(kept)
        return await desk.paid()

    assert [await play(desk) for desk in desks] == [100, 100]


async def test_a_standby_takes_over_from_a_machine_that_is_not_dead(desks: list[Desk]) -> None:
    async def play(desk: Desk) -> int:
        await desk.pay("first", 1, 1)
        await desk.pay("standby", 1, 1)
        await desk.begin("first", 2, [payment(desk.number, 10)])
        kept = await desk.begin("first", 3, [payment(desk.number, 100)])
        assert await desk.pay("standby", 3, 100) is None
        await desk.client.submit(kept)
        return await desk.paid()

    assert await asyncio.gather(*map(play, desks)) == [101, 101]


async def test_a_venue_goes_over_to_its_standby_and_back_while_the_chain_is_stalled(
    desks: list[Desk],
) -> None:
    """No validator lies, and no two programs have a key at once."""

    async def try_to_pay(desk: Desk) -> None:
        for journal, number, amount in (
            ("standby", 2, 0),
            ("standby", 3, 100),
            ("first", 4, 0),
            ("first", 3, 100),
        ):
            if desk.number == 0:
                assert await desk.pay(journal, number, amount or 1000, "--timeout 3") == "unanswered"
            else:
                with pytest.raises(TimeoutError):
                    await asyncio.wait_for(desk.pay(journal, number, amount or 1000), 3)

    for desk in desks:
        await desk.pay("first", 1, 1)
        shutil.copy(desk.path("first"), desk.path("standby"))
    validators = json.loads((desks[0].net.folder / "net/localnet.json").read_text())["validators"]
    try:
        for one in validators[:2]:
            os.kill(one["pid"], signal.SIGSTOP)
        await asyncio.gather(*map(try_to_pay, desks))
    finally:
        for one in validators[:2]:
            os.kill(one["pid"], signal.SIGCONT)
    for desk in desks:
        for number, amount in (2, 1000), (3, 100), (4, 1000):
            assert (
                await desk.pay("first", number, amount) is await desk.pay("standby", number, amount) is None
            )
        assert await desk.paid() == 2101


async def test_two_journals_do_not_both_get_the_receipt_of_one_draft(desks: list[Desk]) -> None:
    """The drafter owes 100 for each of two equal deals, and pays once."""
    rogue = Sender(desks[0].client, desks[0].net.key(2))

    async def play(desk: Desk) -> tuple[list[str], int]:
        trade, machines = [Settle({4000: -100, 2000 * desk.number + 1: 100})], ("first", "standby")
        draft = await offer(desk.client, rogue, trade, {desk.number: 0}, desk.number, 60)
        signed = [await desk.sign(machine, number, draft) for number, machine in enumerate(machines)]
        assert (type(signed[0]), signed[1]) == (Batch, "bad_draft")
        return [await desk.conclude(one, number) for number, one in enumerate(machines)], await desk.paid()

    assert await asyncio.gather(*map(play, desks)) == [(["committed", "unknown_id"], 100)] * 2


def test_a_key_settles_again_though_its_journal_is_lost_and_the_log_is_pruned(net: Workspace) -> None:
    """The package has this test in its own `test_ids.py`."""
    pruned = start_liar(net, "pruned")
    net.run(f"submit one.jsonl {venue(0)} --id 1")
    (net.folder / "venue-0.journal").unlink()
    assert net.error_code(f"submit one.jsonl {venue(0)} --id 1 {pruned}") == "used_before"
    net.run(f"submit one.jsonl {venue(0)} --id 2 {pruned}")
    assert int(net.json("account 2000")["account"]["balance"]) == 1_000_000 + 2 * 9850
