"""A journal that is behind, though nothing in the file or in the chain's highest nonce shows it.

The usual cause is a standby: it settles for a while with a journal of its own while the first machine is
down. Then it is stopped, and the first machine comes back. Each of these went wrong at 5266de4 or at
ec0714f, when nonces came from a counter in the journal.
"""

import asyncio

import pytest
from tidewater import Batch, Noop, Sender, Settle, nonces_of

from desk import Desk, offer, payment
from test_liar import start_liar

pytestmark = pytest.mark.anyio
BEFORE, OTHER, RENT, AFTER, DEAL = range(1, 6)


async def test_a_standby_has_settled_while_a_cycle_was_never_sent(desks: list[Desk]) -> None:
    async def play(desk: Desk) -> tuple[str | None, int]:
        await desk.pay("first", BEFORE, 1)
        await desk.begin("first", OTHER, [payment(desk.number, 10)] * 3)
        await desk.pay("standby", RENT, 100)
        return await desk.pay("first", RENT, 100), await desk.paid()

    assert await asyncio.gather(*map(play, desks)) == [(None, 101)] * 2


async def test_the_first_machine_has_paid_what_the_standby_saw_as_a_gap(desks: list[Desk]) -> None:
    async def play(desk: Desk) -> tuple[str | None, int]:
        await desk.begin("first", RENT, [payment(desk.number, 100)])
        await desk.pay("first", AFTER, 1)
        await desk.pay("standby", AFTER, 1)
        assert await desk.pay("first", RENT, 100) is None
        return await desk.pay("standby", RENT, 100), await desk.paid()

    assert await asyncio.gather(*map(play, desks)) == [(None, 101)] * 2


@pytest.mark.parametrize("step", ["settle", "withdraw"])
async def test_a_forgotten_cycle_that_has_superseded_a_draft_is_not_taken_for_a_withdrawal(
    desks: list[Desk], step: str
) -> None:
    """The journal is lost in the key's first cycle, and the books then give its id to a trade."""

    async def play(desk: Desk) -> tuple[object, int]:
        kept = await desk.begin("lost", RENT, [payment(desk.number, 100)])
        with desk.open("new") as venue:
            await venue.draft(RENT, [payment(desk.number, 1)], {2: desk.number}, valid_for_s=15)
        await desk.client.submit(kept)
        told = await (desk.conclude if step == "settle" else desk.withdraw)("new", RENT)
        assert await desk.pay("new", RENT, 100) is None
        return told, await desk.paid()

    assert await asyncio.gather(*map(play, desks)) == [("id_reused" if step == "settle" else 1, 100)] * 2


@pytest.mark.parametrize("ahead_s", [3600, 173], ids=["by an hour", "by 20 days at 100 ppm"])
async def test_a_batch_that_was_signed_by_a_fast_clock_outlives_its_journal(
    desks: list[Desk], ahead_s: int
) -> None:
    for desk in desks:
        await desk.pay("lost", BEFORE, 1)
        await desk.begin_by_clock(ahead_s, "lost", OTHER, [payment(desk.number, 10)])
        kept = await desk.begin_by_clock(ahead_s, "lost", RENT, [payment(desk.number, 100)])
        await desk.pay("lost", AFTER, 1)

        assert await desk.pay("new", RENT, 100) is None
        await desk.client.submit(kept)
        assert await desk.paid() == 102


async def test_a_standby_is_not_missed_because_its_heights_have_been_pruned(desks: list[Desk]) -> None:
    """The package has this test in its own `test_ids.py`."""
    desk = desks[0]
    await desk.begin("first", OTHER, [payment(0, 10)] * 3)
    await desk.pay("standby", RENT, 100)
    refusal = await desk.pay("first", RENT, 100, start_liar(desk.net, "pruned"))
    assert (refusal, await desk.paid()) == ("used_before", 100)


async def test_one_batch_of_a_cycle_does_not_vouch_for_its_other_nonces(desks: list[Desk]) -> None:
    """Each machine dies with two batches on their way, and a validator lets one of each through."""

    async def play(desk: Desk) -> tuple[str | None, int]:
        padding = [Noop()] * 1024
        ours = await desk.begin("first", OTHER, [*padding, payment(desk.number, 1)])
        theirs = await desk.begin("standby", RENT, [*padding, payment(desk.number, 100)])
        await desk.client.submit([ours[0], theirs[1]])
        return await desk.pay("first", RENT, 100), await desk.paid()

    assert await asyncio.gather(*map(play, desks)) == [("id_reused", 100)] * 2


async def test_a_cycle_that_was_cancelled_by_hand_hides_no_other(desks: list[Desk]) -> None:
    async def play(desk: Desk) -> tuple[str | None, int]:
        by_hand = Sender(desk.client, desk.net.key(desk.number))
        await desk.begin("first", OTHER, [payment(desk.number, 10)])
        await by_hand.settle(by_hand.sign([Noop()], first_nonce=nonces_of(OTHER).start))
        assert await desk.pay("first", OTHER, 10) == await desk.pay("standby", OTHER, 10) == "superseded"
        await desk.pay("standby", RENT, 100)
        return await desk.pay("first", RENT, 100), await desk.paid()

    assert await asyncio.gather(*map(play, desks)) == [(None, 100)] * 2


@pytest.mark.parametrize("kept_arrives", ["before", "after"])
async def test_a_backup_is_restored_while_what_it_has_forgotten_is_on_its_way(
    desks: list[Desk], kept_arrives: str
) -> None:
    async def play(desk: Desk) -> int:
        await desk.pay("only", BEFORE, 1)
        backup = desk.path("only").read_bytes()
        await desk.begin("only", OTHER, [payment(desk.number, 10)])
        kept = await desk.begin("only", RENT, [payment(desk.number, 100)])
        desk.path("only").write_bytes(backup)
        if kept_arrives == "before":
            await desk.client.submit(kept)
        assert await desk.pay("only", RENT, 100) is None
        await desk.client.submit(kept)
        return await desk.paid()

    assert await asyncio.gather(*map(play, desks)) == [101, 101]


async def test_one_draft_is_not_booked_for_two_equal_deals(desks: list[Desk]) -> None:
    """The first machine dies while it signs for one deal. The standby is handed that draft for the other."""
    rogue = Sender(desks[0].client, desks[0].net.key(2))

    async def play(desk: Desk) -> tuple[object, ...]:
        trade = [Settle({4000: -100, 2000 * desk.number + 1: 100})]
        draft = await offer(desk.client, rogue, trade, {desk.number: DEAL}, desk.number)
        signed = await desk.sign("first", DEAL, draft)
        assert isinstance(signed, Batch)
        refusals = [await desk.sign("standby", DEAL + 1, draft)]
        await desk.client.submit([signed])
        # Nor when it was paid long ago, and nobody remembers that.
        refusals.append(await desk.sign("new", DEAL + 1, draft))
        return refusals, await desk.withdraw("standby", DEAL + 1), await desk.conclude("first", DEAL)

    assert await asyncio.gather(*map(play, desks)) == [(["bad_draft"] * 2, 0, "committed")] * 2


@pytest.mark.parametrize("differs_in", ["its digest", "its nonces"])
async def test_a_trade_that_was_paid_by_another_draft_is_not_called_superseded(
    desks: list[Desk], differs_in: str
) -> None:
    """The drafter gives each machine a draft of its own, and each machine signs and sends it."""
    rogue = Sender(desks[0].client, desks[0].net.key(2))

    async def play(desk: Desk) -> tuple[list[str], int]:
        trade, numbers = [payment(desk.number, 100)], {desk.number: DEAL}
        one = await offer(desk.client, rogue, trade, numbers, desk.number, 60)
        under = desk.number + 10 * (differs_in == "its nonces")
        twin = await offer(desk.client, rogue, trade, numbers, under, 60, b"\1" * 32)
        await desk.sign("first", DEAL, one)
        await desk.sign("standby", DEAL, twin)
        told = [await desk.conclude(journal, DEAL) for journal in ("standby", "first", "first")]
        return told, await desk.paid()

    assert await asyncio.gather(*map(play, desks)) == [(["committed"] * 3, 100)] * 2
