"""Two journals of one generation, with no recovery between them. Only a session tells them apart.

At 11f3d47 the first two paid twice.
"""

import asyncio
import shutil
from collections.abc import AsyncIterator

import pytest
from tidewater import Client, Expired, FencedError, Receipt

from test_hard_recoveries import payment
from test_standby import Desk
from workspace import Workspace

pytestmark = pytest.mark.anyio


@pytest.fixture
async def desks(net: Workspace) -> AsyncIterator[list[Desk]]:
    async with Client(net.genesis()) as client:
        yield [Desk(net, client, 0), Desk(net, client, 1)]


async def test_a_keys_first_journal_is_lost_with_batches_on_their_way(desks: list[Desk]) -> None:
    async def play(desk: Desk) -> int:
        await desk.begin("lost", "other", [payment(desk.number, 10)])
        kept = await desk.begin("lost", "rent", [payment(desk.number, 100)])
        assert await desk.pay("new", "rent", 100) is None
        await desk.client.submit(kept)
        return await desk.paid()

    assert await asyncio.gather(*map(play, desks)) == [100, 100]


async def test_two_first_journals_are_in_use_at_once(desks: list[Desk]) -> None:
    async def play(desk: Desk) -> int:
        await desk.begin("first", "unsent", [payment(desk.number, 10)])
        with desk.open("first") as first:
            await first.check_journal()
            assert await desk.pay("second", "rent", 100) is None
            with pytest.raises(FencedError, match="another had begun"):
                await first.settle("rent", [payment(desk.number, 100)])
        assert await desk.pay("first", "rent", 100) == "journal_behind"
        await desk.recover("first")
        assert await desk.pay("first", "rent", 100) is None
        return await desk.paid()

    assert await asyncio.gather(*map(play, desks)) == [100, 100]


async def test_a_backup_from_the_middle_of_a_session_is_restored(desks: list[Desk]) -> None:
    """Its original is still running, and has since given the id other nonces."""

    async def play(desk: Desk) -> int:
        with desk.open("first") as first:
            await first.settle("before", [payment(desk.number, 1)])
            shutil.copy(*(desk.net.folder / f"{name}-{desk.number}" for name in ("first", "copy")))
            assert await desk.pay("copy", "rent", 100) is None
            with pytest.raises(FencedError):
                await first.settle("wider", [payment(desk.number, 10)] * 2048)
        return await desk.paid()

    assert await asyncio.gather(*map(play, desks)) == [101, 101]


async def test_of_copies_that_start_at_once_each_id_is_paid_once(desks: list[Desk]) -> None:
    async def play(desk: Desk) -> int:
        for number, name in enumerate("abcd"):
            await desk.begin(name, "unsent", [payment(desk.number, 10)] * (1 + number))
        await asyncio.gather(*(desk.pay(name, "rent", 100) for name in "abcd"), return_exceptions=True)
        await desk.recover("e")
        assert await desk.pay("e", "rent", 100) is None
        return await desk.paid()

    assert [await play(desk) for desk in desks] == [100, 100]


async def test_a_new_session_ends_the_batches_of_the_last_and_not_its_trades(desks: list[Desk]) -> None:
    async def play(desk: Desk) -> list[type]:
        with desk.open("only") as venue, Desk(desk.net, desk.client, 2 + desk.number).open("only") as other:
            draft = await venue.draft("deal", [payment(desk.number, 100)], [other.number], valid_for_s=90)
            signed = await other.cosign("deal", draft, longest_s=90)
        kept = await desk.begin("only", "unsent", [payment(desk.number, 10)])
        assert await desk.pay("only", "rent", 1) is None
        return list(map(type, await desk.client.submit([*kept, signed.batch])))

    assert await asyncio.gather(*map(play, desks)) == [[Expired, Receipt]] * 2
