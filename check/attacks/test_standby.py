"""A journal that is no copy, and whose next nonce is high enough, and that is behind all the same.

The usual cause is a standby: it recovers a journal of its own while the first machine is down, and settles
for a while. Then it is stopped, and the first machine comes back. At 5266de4 each of these went wrong
but the last three. Of those the last did at 34ef07c, and the others at ec0714f. The six before them did at
24b2c2a too.
"""

import asyncio
import json
import time
from collections.abc import AsyncIterator
from contextlib import suppress
from dataclasses import dataclass, replace

import pytest
from tidewater import (
    Batch,
    Client,
    Draft,
    InvalidError,
    JournalError,
    NonceTakenError,
    Noop,
    Receipt,
    Sender,
    Settle,
    UnansweredError,
    Venue,
)

from test_hard_recoveries import Unlucky, payment
from test_liar import start_liar
from workspace import Workspace

pytestmark = pytest.mark.anyio
HOUR_NS = 3600 * 10**9


@dataclass
class Desk:
    """Venue 0 uses the command, and venue 1 the package."""

    net: Workspace
    client: Client
    number: int

    def open(self, journal: str, client: Client | None = None) -> Venue:
        path = self.net.folder / f"{journal}-{self.number}"
        return Venue(client or self.client, self.net.key(self.number), path)

    async def command(self, line: str, journal: str) -> str | None:
        """The code of its error, if any."""
        line += f" --key net/venues/venue-0.key --journal {journal}-0 --json"
        report = json.loads((await asyncio.to_thread(self.net.attempt, line)).stdout)
        return report["error"]["code"] if "error" in report else None

    async def pay(self, journal: str, name: str, amount: int) -> str | None:
        if self.number == 0:
            self.net.write("cycle.jsonl", json.dumps({"settle": [[0, -amount], [1, amount]]}))
            return await self.command(f"submit cycle.jsonl --id {name}", journal)
        try:
            with self.open(journal) as venue:
                await venue.settle(name, [payment(self.number, amount)])
        except JournalError as error:
            return error.code
        return None

    async def has_committed(self, journal: str, name: str) -> bool:
        """What it is told of a co-signed trade."""
        if self.number == 0:
            line = f"cosign settle --id {name} --key net/venues/venue-0.key --journal {journal}-0"
            return (await asyncio.to_thread(self.net.attempt, line)).returncode == 0
        with self.open(journal) as venue:
            return isinstance(await venue.conclude(name), Receipt)

    async def recover(self, journal: str) -> None:
        if self.number == 0:
            assert await self.command("journal recover", journal) is None
        else:
            path = self.net.folder / f"{journal}-{self.number}"
            await Venue.recover(self.client, self.net.key(self.number), path)

    async def begin(self, journal: str, name: str, cycle: list[Settle]) -> list[Batch]:
        """Signs a cycle, whose batches reach only a validator that keeps them."""
        async with Unlucky(self.client.genesis) as unlucky:
            with self.open(journal, unlucky) as venue, pytest.raises(UnansweredError):
                await venue.settle(name, cycle)
        return unlucky.kept

    async def paid(self) -> int:
        account = (await self.client.account(2000 * self.number + 1)).account
        assert account
        return account.balance - 1_000_000


async def as_clones(first: Venue, second: Venue) -> None:
    """Puts two programs in one session, as if a running machine had been cloned with its memory."""
    await first.check_journal()
    second._sender.session, second._is_checked = first._sender.session, True


@pytest.fixture
async def desks(net: Workspace) -> AsyncIterator[list[Desk]]:
    async with Client(net.genesis()) as client:
        yield [Desk(net, client, 0), Desk(net, client, 1)]


async def test_a_standby_has_used_the_nonces_of_a_cycle_that_was_never_sent(desks: list[Desk]) -> None:
    async def play(desk: Desk) -> tuple[str | None, int]:
        await desk.pay("first", "before", 1)
        await desk.begin("first", "unsent", [payment(desk.number, 10)] * 3)
        await desk.recover("standby")
        await desk.pay("standby", "rent", 100)
        return await desk.pay("first", "rent", 100), await desk.paid()

    async def mend(desk: Desk) -> tuple[str | None, int]:
        await desk.recover("first")
        return await desk.pay("first", "rent", 100), await desk.paid()

    assert await asyncio.gather(*map(play, desks)) == [("journal_behind", 101)] * 2
    assert await asyncio.gather(*map(mend, desks)) == [(None, 101)] * 2


async def test_the_first_machine_cannot_use_nonces_that_the_standby_took_for_a_gap(desks: list[Desk]) -> None:
    async def play(desk: Desk) -> tuple[str | None, int]:
        await desk.begin("first", "rent", [payment(desk.number, 100)])
        await desk.pay("first", "after", 1)
        await desk.recover("standby")
        assert await desk.pay("first", "rent", 100) == "journal_behind"
        return await desk.pay("standby", "rent", 100), await desk.paid()

    assert await asyncio.gather(*map(play, desks)) == [(None, 101)] * 2


@pytest.mark.parametrize("step", ["settle", "withdraw"])
async def test_a_recovery_finds_the_forgotten_batch_that_superseded_a_draft(
    desks: list[Desk], step: str
) -> None:
    """The journal is lost in the key's first cycle, which nothing notices. The recovery comes late."""

    async def play(desk: Desk) -> int:
        kept = await desk.begin("lost", "rent", [payment(desk.number, 100)])
        with desk.open("new") as venue:
            await venue.draft("trade", [payment(desk.number, 1)], [2], valid_for_s=15)
            await desk.client.submit(kept)
            if desk.number > 0:
                with suppress(JournalError):
                    await (venue.conclude if step == "settle" else venue.withdraw)("trade")
        if desk.number == 0:
            await desk.command(f"cosign {step} --id trade", "new")

        await desk.recover("new")
        assert await desk.pay("new", "rent", 100) is None
        return await desk.paid()

    assert await asyncio.gather(*map(play, desks)) == [100, 100]


async def test_a_batch_that_was_signed_by_a_fast_clock_does_not_outlive_a_recovery(
    desks: list[Desk], monkeypatch: pytest.MonkeyPatch
) -> None:
    """The clock is an hour fast for one cycle, and is then put right."""
    desk, true_ns = desks[1], time.time_ns
    await desk.pay("lost", "before", 1)
    async with Unlucky(desk.client.genesis) as unlucky:
        with desk.open("lost", unlucky) as venue, monkeypatch.context() as patch:
            await venue.check_journal()
            patch.setattr(time, "time_ns", lambda: true_ns() + HOUR_NS)
            with pytest.raises(UnansweredError):
                await venue.settle("rent", [payment(1, 100)])
    await desk.pay("lost", "after", 1)

    await desk.recover("new")
    assert await desk.pay("new", "rent", 100) is None
    await desk.client.submit(unlucky.kept)
    assert await desk.paid() == 102


async def test_a_standby_is_not_missed_because_its_heights_have_been_pruned(desks: list[Desk]) -> None:
    """The package has this test in its own `test_journal.py`."""
    desk = desks[0]
    await desk.begin("first", "unsent", [payment(0, 10)] * 3)
    await desk.pay("standby", "rent", 100)
    refusal = await desk.command(f"submit cycle.jsonl --id rent {start_liar(desk.net, 'pruned')}", "first")
    assert (refusal, await desk.paid()) == ("not_held", 100)


async def test_one_batch_of_a_cycle_does_not_vouch_for_its_other_nonces(desks: list[Desk]) -> None:
    """Each machine dies with two batches on their way, and a validator lets one of each through."""

    async def play(desk: Desk) -> tuple[str | None, int]:
        padding = [Noop()] * 1024
        ours = await desk.begin("first", "other", [*padding, payment(desk.number, 1)])
        theirs = await desk.begin("standby", "rent", [*padding, payment(desk.number, 100)])
        await desk.client.submit([ours[0], theirs[1]])
        await desk.client.latest()
        return await desk.pay("first", "rent", 100), await desk.paid()

    assert await asyncio.gather(*map(play, desks)) == [("journal_behind", 100)] * 2


async def test_a_cancelled_cycle_does_not_vouch_for_the_nonces_that_it_left_unused(desks: list[Desk]) -> None:
    async def play(desk: Desk) -> tuple[str | None, int]:
        cycle, by_hand = [payment(desk.number, 10)] * 3, Sender(desk.client, desk.net.key(desk.number))
        await desk.begin("first", "cancelled", cycle)
        await by_hand.settle(by_hand.sign([Noop()], first_nonce=0))
        with desk.open("first") as venue, pytest.raises(NonceTakenError):
            await venue.settle("cancelled", cycle)
        await desk.recover("standby")
        await desk.pay("standby", "rent", 100)
        return await desk.pay("first", "rent", 100), await desk.paid()

    assert await asyncio.gather(*map(play, desks)) == [("journal_behind", 100)] * 2


async def test_a_backup_that_was_written_by_a_fast_clock_is_known_for_a_copy(
    desks: list[Desk], monkeypatch: pytest.MonkeyPatch
) -> None:
    """Its stamp is an hour ahead, so the time of its restoring is not later than that."""

    async def play(desk: Desk, backup: bytes) -> int:
        await desk.begin("only", "other", [payment(desk.number, 10)])
        kept = await desk.begin("only", "rent", [payment(desk.number, 100)])
        (desk.net.folder / f"only-{desk.number}").write_bytes(backup)
        repeating = asyncio.create_task(desk.pay("only", "rent", 100))
        await asyncio.wait([repeating], timeout=8)
        await desk.client.submit(kept)
        assert await repeating is None
        return await desk.paid()

    backups, true_ns = [], time.time_ns
    for desk in desks:
        await desk.pay("only", "before", 1)
        with monkeypatch.context() as patch:
            patch.setattr(time, "time_ns", lambda: true_ns() + HOUR_NS)
            desk.open("only").close()
        backups.append((desk.net.folder / f"only-{desk.number}").read_bytes())
    assert await asyncio.gather(*map(play, desks, backups)) == [101, 101]


async def test_a_batch_that_was_signed_by_a_clock_that_has_drifted_does_not_outlive_a_recovery(
    desks: list[Desk], monkeypatch: pytest.MonkeyPatch
) -> None:
    """For 20 days the program has run on a machine that gains 100 ppm, on its monotonic clock too."""
    desk, run_ms, true_ns, monotonic_ns = desks[1], 20 * 86_400_000, time.time_ns, time.monotonic_ns
    gained_ms = run_ms // 10_000
    await desk.pay("lost", "before", 1)
    async with Unlucky(desk.client.genesis) as unlucky:
        header = await unlucky.latest()
        with monkeypatch.context() as patch:
            patch.setattr(time, "monotonic_ns", lambda: monotonic_ns() - (run_ms + gained_ms) * 10**6)
            unlucky._saw(replace(header, timestamp_ms=header.timestamp_ms - run_ms))
        with desk.open("lost", unlucky) as venue, monkeypatch.context() as patch:
            await venue.check_journal()
            patch.setattr(time, "time_ns", lambda: true_ns() + gained_ms * 10**6)
            for name, amount in ("other", 10), ("rent", 100):
                with pytest.raises(UnansweredError):
                    await venue.settle(name, [payment(1, amount)])

    await desk.recover("new")
    assert await desk.pay("new", "rent", 100) is None
    await desk.client.submit(unlucky.kept)
    assert await desk.paid() == 101


async def test_one_draft_is_not_booked_for_two_equal_deals(desks: list[Desk]) -> None:
    """The first machine dies while it signs for one deal. The standby is handed that draft for the other."""
    rogue = Sender(desks[0].client, desks[0].net.key(2))

    async def play(desk: Desk) -> None:
        read, trade = await desk.client.latest_nonces(2), [Settle({4000: -100, 2000 * desk.number + 1: 100})]
        terms = {"valid_for_s": 15, "chain_time_ms": read.header.timestamp_ms}
        draft = Draft(rogue.draft(trade, [desk.number], first_nonce=desk.number, **terms), read)
        await desk.begin("first", "unsent", [payment(desk.number, 1)])
        async with Unlucky(desk.client.genesis) as unlucky:
            with desk.open("first", unlucky) as venue, pytest.raises(UnansweredError):
                await venue.cosign("deal 1", draft)
        with desk.open("standby") as venue:
            await venue.cosign("deal 2", draft)
            await venue.conclude("deal 2")

        await desk.recover("first")
        with desk.open("first") as venue, pytest.raises(InvalidError, match="co-signed already"):
            await venue.cosign("deal 1", draft)

    assert await asyncio.gather(*map(play, desks), return_exceptions=True) == [None] * 2


async def test_a_trade_that_was_paid_under_another_label_is_not_called_superseded(desks: list[Desk]) -> None:
    """The drafter gives two journals of one generation the same trade, each with a label of its own."""
    rogue = Sender(desks[0].client, desks[0].net.key(2))

    async def play(desk: Desk) -> tuple[list[bool], int]:
        read, trade = await desk.client.latest_nonces(2), [payment(desk.number, 100)]
        terms = {"first_nonce": desk.number, "valid_for_s": 15, "chain_time_ms": read.header.timestamp_ms}
        one, twin = (Draft(rogue.draft(trade, [desk.number], label=it, **terms), read) for it in (b"1", b"2"))
        async with Unlucky(desk.client.genesis) as unlucky:
            with desk.open("first", unlucky) as venue, pytest.raises(UnansweredError):
                await venue.cosign("deal", one)
        with desk.open("standby") as venue:
            await venue.cosign("deal", twin)
            await venue.conclude("deal")
        return [await desk.has_committed("first", "deal") for _ in range(2)], await desk.paid()

    assert await asyncio.gather(*map(play, desks)) == [([True, True], 100)] * 2


async def test_a_trade_that_was_paid_long_ago_is_not_booked_for_a_new_deal(desks: list[Desk]) -> None:
    """Two journals at once signed two drafts for one id, so a recovery refuses the id and keeps neither."""
    rogue = Sender(desks[0].client, desks[0].net.key(2))

    async def play(desk: Desk) -> None:
        await desk.begin("first", "unsent", [payment(desk.number, 1)])
        with desk.open("first") as first, desk.open("standby") as standby:
            await as_clones(first, standby)
            for nonce, venue in enumerate((first, standby), 2 * desk.number):
                read = await desk.client.latest_nonces(2)
                trade = [Settle({4000: -100, 2000 * desk.number + 1: 100})]
                terms = {"valid_for_s": 15, "chain_time_ms": read.header.timestamp_ms}
                draft = Draft(rogue.draft(trade, [desk.number], first_nonce=nonce, **terms), read)
                await venue.cosign("deal", draft)
                await venue.conclude("deal")

        await desk.recover("new")
        if desk.number == 0:
            (desk.net.folder / "old.draft").write_bytes(draft.encode())
            line = f"cosign sign old.draft --agree {draft.batch.digest.hex()} --out signed.draft --id fresh"
            assert await desk.command(line, "new") == "bad_draft"
        else:
            with desk.open("new") as venue, pytest.raises(InvalidError, match="used already"):
                await venue.cosign("fresh", draft)

    assert await asyncio.gather(*map(play, desks), return_exceptions=True) == [None] * 2


@pytest.mark.parametrize("journal", ["first", "new"])
async def test_one_draft_that_two_journals_signed_under_two_ids_is_a_conflict(
    desks: list[Desk], journal: str
) -> None:
    """The recovery finds both ids in the log, or one there and one in the journal that it starts from."""
    rogue = Sender(desks[0].client, desks[0].net.key(2))

    async def play(desk: Desk) -> tuple[list[str], list[str | None]]:
        read, trade = await desk.client.latest_nonces(2), [Settle({4000: -100, 2000 * desk.number + 1: 100})]
        terms = {"valid_for_s": 15, "chain_time_ms": read.header.timestamp_ms}
        draft = Draft(rogue.draft(trade, [desk.number], first_nonce=desk.number, **terms), read)
        await desk.begin("first", "unsent", [payment(desk.number, 1)])
        with desk.open("first") as first, desk.open("standby") as standby:
            await as_clones(first, standby)
            await first.cosign("deal-1", draft)
            await standby.cosign("deal-2", draft)
            await first.conclude("deal-1")

        if desk.number == 0:
            line = f"journal recover --key net/venues/venue-0.key --journal {journal}-0 --json"
            found = json.loads((await asyncio.to_thread(desk.net.attempt, line)).stdout)
        else:
            found = vars(await Venue.recover(desk.client, desk.net.key(1), desk.net.folder / f"{journal}-1"))
        booked = []
        for name in "deal-1", "deal-2":
            with suppress(JournalError):
                booked += [name] * await desk.has_committed(journal, name)
        return sorted(found["conflicts"]), booked

    assert await asyncio.gather(*map(play, desks)) == [(["deal-1", "deal-2"], [])] * 2
