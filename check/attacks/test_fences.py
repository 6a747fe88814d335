"""A journal from before a recovery is still in use, or a recovery is raced, replayed or cut short.

The first three are what an independent check played at 34ef07c, where nothing fenced an old journal.
"""

import asyncio
import json
import shutil
from collections.abc import AsyncIterator, Sequence

import pytest
from tidewater import (
    Answer,
    Batch,
    Client,
    Draft,
    Expired,
    FencedError,
    InvalidError,
    JournalError,
    Noop,
    Receipt,
    Sender,
    Settle,
    UnansweredError,
    Venue,
)

from test_hard_recoveries import payment
from test_liar import start_liar
from test_standby import Desk, as_clones
from workspace import Workspace

pytestmark = pytest.mark.anyio


@pytest.fixture
async def desks(net: Workspace) -> AsyncIterator[list[Desk]]:
    async with Client(net.genesis()) as client:
        yield [Desk(net, client, 0), Desk(net, client, 1)]


async def test_the_first_machine_comes_back_among_validators_that_lag(desks: list[Desk]) -> None:
    """They tell of the chain as it was before the standby's recovery, so its own check finds nothing."""
    desk = desks[0]
    liar = await asyncio.to_thread(start_liar, desk.net, "late")
    await desk.pay("first", "before", 1)
    await desk.recover("standby")
    await desk.begin("standby", "unsent", [payment(0, 10)])
    await desk.pay("standby", "rent", 100)
    assert await desk.pay("first", "rent", 100) == "journal_behind"
    assert await desk.command(f"submit cycle.jsonl --id rent {liar}", "first") == "journal_behind"
    assert await desk.paid() == 101


async def test_the_first_program_was_frozen_and_not_stopped(desks: list[Desk]) -> None:
    """Rust has this test in `crates/node/tests/api/journal.rs`."""

    async def play(desk: Desk) -> int:
        await desk.pay("first", "before", 1)
        await desk.begin("first", "unsent", [payment(desk.number, 10)])
        with desk.open("first") as frozen:
            await frozen.check_journal()
            await desk.recover("standby")
            await desk.pay("standby", "rent", 100)
            for name in "rent", "more":
                with pytest.raises(FencedError):
                    await frozen.settle(name, [payment(desk.number, 100)])
            assert await frozen.unfinished() == ["unsent", "rent"]
        return await desk.paid()

    assert await asyncio.gather(*map(play, desks)) == [101, 101]


async def test_a_conflict_that_a_copy_finds_is_named(desks: list[Desk]) -> None:
    """Two clones of one running program share a session, so nothing keeps them from paying twice."""

    async def play(desk: Desk) -> tuple[str, list[str]]:
        await desk.begin("first", "unsent", [payment(desk.number, 10)])
        with desk.open("first") as first, desk.open("standby") as standby:
            await as_clones(first, standby)
            for venue in first, standby:
                await venue.settle("rent", [payment(desk.number, 100)])
        copy = shutil.copy(*(desk.net.folder / f"{name}-{desk.number}" for name in ("first", "copy")))
        assert await desk.pay("copy", "other", 1) == "journal_behind"
        if desk.number == 0:
            files = "--key net/venues/venue-0.key --journal copy-0 --json"
            await asyncio.to_thread(desk.net.attempt, f"journal recover {files}")
        else:
            await desk.recover("copy")
        assert await desk.pay("copy", "other", 1) is None
        if desk.number == 0:
            refusal = json.loads(desk.net.attempt(f"submit cycle.jsonl --id rent {files}").stdout)
            found = json.loads((await asyncio.to_thread(desk.net.attempt, f"journal recover {files}")).stdout)
            return refusal["error"]["message"], found["conflicts"]
        with desk.open("copy") as venue, pytest.raises(Exception, match="rent") as error:
            await venue.settle("rent", [payment(1, 100)])
        return str(error.value), (await Venue.recover(desk.client, desk.net.key(1), copy)).conflicts

    for message, conflicts in await asyncio.gather(*map(play, desks)):
        assert "MAY HAVE BEEN PAID TWICE" in message
        assert conflicts == ["rent"]


async def test_a_copy_fences_its_original_and_an_old_backup_fences_nobody(desks: list[Desk]) -> None:
    async def play(desk: Desk) -> tuple[list[str | None], int]:
        await desk.pay("first", "before", 1)
        for copy in "copy", "backup":
            shutil.copy(*(desk.net.folder / f"{name}-{desk.number}" for name in ("first", copy)))
        with desk.open("first") as first, desk.open("copy") as venue:
            await first.check_journal()
            await venue.settle("empty", [Noop()])
            with pytest.raises(JournalError, match="does not know"):
                await first.settle("rent", [payment(desk.number, 100)])
            first.close()
            said = [await desk.pay(journal, "rent", 100) for journal in ("first", "backup")]
            await venue.settle("rent", [payment(desk.number, 100)])
        said.append(await desk.pay("copy", "rent", 100))
        return said, await desk.paid()

    assert await asyncio.gather(*map(play, desks)) == [(["journal_behind"] * 2 + [None], 101)] * 2


async def test_of_recoveries_that_race_only_one_can_pay(desks: list[Desk]) -> None:
    async def play(desk: Desk) -> tuple[int, int]:
        await asyncio.gather(*map(desk.recover, "abcd"))
        with desk.open("a") as a, desk.open("b") as b, desk.open("c") as c, desk.open("d") as d:
            assert len({venue._journal.generation for venue in (a, b, c, d)}) == 4
        return [await desk.pay(journal, "rent", 100) for journal in "abcd"].count(None), await desk.paid()

    assert await asyncio.gather(*map(play, desks)) == [(1, 100)] * 2


class DiesOnceAnswered(Client):
    sent: list[Batch]

    async def submit(self, batches: Sequence[Batch]) -> list[Answer]:
        self.sent = list(batches)
        await super().submit(batches)
        raise UnansweredError


async def test_a_recovery_dies_after_its_fence_which_is_then_replayed(desks: list[Desk]) -> None:
    async def play(desk: Desk) -> tuple[str | None, int]:
        await desk.pay("first", "before", 1)
        async with DiesOnceAnswered(desk.client.genesis) as dying:
            with pytest.raises(UnansweredError):
                await Venue.recover(dying, desk.net.key(desk.number), desk.net.folder / f"new-{desk.number}")
        assert [await desk.pay(name, "rent", 100) for name in ("first", "new")] == ["journal_behind"] * 2
        await desk.recover("new")
        await desk.client.submit(dying.sent)
        assert (await desk.client.nonces(desk.number)).generation == 2
        return await desk.pay("new", "rent", 100), await desk.paid()

    assert await asyncio.gather(*map(play, desks)) == [(None, 101)] * 2


@pytest.mark.parametrize("kept", [False, True])
async def test_a_trade_that_a_cosigners_fence_has_ended_is_drafted_again_and_paid_once(
    desks: list[Desk], kept: bool
) -> None:
    async def sign(desk: Desk, draft: Draft) -> str | None:
        if desk.number == 0:
            (desk.net.folder / "draft").write_bytes(draft.encode())
            line = f"cosign sign draft --agree {draft.batch.digest.hex()} --out signed --allow-renewal"
            return await desk.command(f"{line} --id deal", "only")
        try:
            with desk.open("only") as venue:
                await venue.cosign("deal", draft, allow_renewal=True)
        except InvalidError:
            return "bad_draft"
        return None

    async def play(desk: Desk, drafter: Venue) -> int:
        name, trade = str(desk.number), [payment(desk.number, 100)]
        old = await drafter.draft(name, trade, [desk.number], valid_for_s=15)
        with desk.open("only") as venue:
            signed = await venue.cosign("deal", old)
        if not kept:
            (desk.net.folder / f"only-{desk.number}").unlink()
        await desk.recover("only")
        assert await sign(desk, old) == "bad_draft"
        assert isinstance(await drafter.conclude(name, [signed]), Expired)
        assert await sign(desk, await drafter.draft(name, trade, [desk.number], valid_for_s=20)) is None
        assert await desk.has_committed("only", "deal")
        assert isinstance(await drafter.conclude(name), Receipt)
        return await desk.paid()

    with Desk(desks[0].net, desks[0].client, 2).open("drafter") as drafter:
        assert await asyncio.gather(*(play(desk, drafter) for desk in desks)) == [100, 100]


async def test_a_draft_for_the_next_generation_is_not_signed(desks: list[Desk]) -> None:
    """It would come to life at a recovery, which would by then have reported that it never can commit."""
    rogue = Sender(desks[0].client, desks[0].net.key(2))
    rogue.generations |= {0: 1, 1: 1}
    read = await desks[0].client.latest_nonces(2)
    terms = {"first_nonce": 0, "valid_for_s": 20, "chain_time_ms": read.header.timestamp_ms}
    drafts = [Draft(rogue.draft([payment(number, 100)], [number], **terms), read) for number in (0, 1)]
    (desks[0].net.folder / "draft").write_bytes(drafts[0].encode())
    line = f"cosign sign draft --agree {drafts[0].batch.digest.hex()} --out signed --id deal"
    assert await desks[0].command(line, "only") == "bad_draft"
    with desks[1].open("only") as venue, pytest.raises(InvalidError, match="names generation 1"):
        await venue.cosign("deal", drafts[1])


async def test_a_shorter_renewal_in_a_new_generation_has_a_note_of_its_own(desks: list[Desk]) -> None:
    """With none, a backup from between the two would not learn that the trade was paid."""
    rogue = Sender(desks[0].client, desks[0].net.key(2))

    async def play(desk: Desk) -> bool:
        journal = desk.net.folder / f"only-{desk.number}"

        async def sign(life_s: int) -> Batch:
            read, trade = await rogue.read_generation(desk.number), [Settle({4000: -100, 1: 100})]
            terms = {"valid_for_s": life_s, "chain_time_ms": read.header.timestamp_ms}
            batch = rogue.draft(trade, [desk.number], first_nonce=desk.number, **terms)
            draft = Draft(batch, await desk.client.latest_nonces(2))
            if desk.number == 0:
                (file := desk.net.folder / "draft").write_bytes(draft.encode())
                line = f"cosign sign draft --agree {batch.digest.hex()} --out draft --max-valid-for 900"
                assert await desk.command(f"{line} --id deal", "only") is None
                return Draft.verify_offline(desk.client.genesis, file.read_bytes()).batch
            with desk.open("only") as venue:
                return (await venue.cosign("deal", draft, longest_s=900)).batch

        await sign(600)
        journal.unlink()
        await desk.recover("only")
        backup = journal.read_bytes()
        await desk.client.submit([await sign(60)])
        journal.write_bytes(backup)
        await desk.recover("only")
        return await desk.has_committed("only", "deal")

    assert await asyncio.gather(*map(play, desks)) == [True, True]
