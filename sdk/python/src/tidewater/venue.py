"""A venue that settles each id at most once, however often it crashes or asks again.

An id is a number, its nonces follow from it, and the chain commits each nonce at most once. So after any
error or crash, on any machine, the right thing to do is always the same: settle it again, under the same id.
"""

import asyncio
import os
import time
from collections.abc import AsyncIterator, Callable, Iterable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import asynccontextmanager
from dataclasses import replace
from functools import partial
from pathlib import Path
from typing import NamedTuple, Self, TypeVar

from . import wire
from .batch import BLANK, CYCLE_NONCES, Batch, Part, dating, nonces_of
from .client import Client
from .cycle import Cycle, Taker, parse_id
from .delivery import Answer, Expired, Superseded
from .draft import MAX_DESCRIBED, Draft
from .errors import (
    FailedError,
    IdInUseError,
    IdReusedError,
    InvalidError,
    JournalError,
    NonceTakenError,
    UsedBeforeError,
    require,
)
from .journal import Entry, Event, Journal
from .payer import Payer
from .receipt import Failed, Metered, Outcome, Receipt
from .sender import Sender, receipts_of
from .signatures import Key
from .transactions import Cap, Mandate, SetRoom, Settle, Sweep, Transaction

T = TypeVar("T")
A = TypeVar("A", bound=Answer)

READS_AT_ONCE = 8
MAX_CLOSED_IDS = 1 << 32


class _Known(NamedTuple):
    """What the journal has of an id, verified."""

    signed: Sequence[Batch]
    takers: Sequence[Taker]

    @property
    def draft(self) -> Batch | None:
        return self.signed[0] if self.signed and self.signed[0].cosigners else None


class Venue:
    """A venue's key and its journal. Use it in `with`.

    An id is a number below 2^44, such as `270104_00017`, which a venue's cycles and trades share. Sign with
    the key nowhere else but in a `Venue` or the command. Any number of those may have it at once, each
    with its own journal. A journal is only a cache of batches and receipts, and is made if it is missing.
    """

    def __init__(
        self, client: Client, key: Key, journal: str | os.PathLike[str], *, lifetime_s: float = 20
    ) -> None:
        self._client = client
        self._sender = Sender(client, key, lifetime_s=lifetime_s)
        self.number = self._sender.number
        self._payer = Payer(client, self._sender)
        self._journal = Journal(Path(journal), client.genesis.chain, self.number)
        # One thread, so a job whose caller was cancelled ends before the next one looks at the journal.
        self._thread = ThreadPoolExecutor(1, "tidewater-journal")

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        self._thread.shutdown()
        self._journal.close()

    async def settle(
        self, cycle_id: int | str, transactions: Iterable[Transaction], *, ordered: bool = True
    ) -> list[Receipt]:
        """Settles a cycle at most once for `cycle_id`, and returns a receipt for each batch.

        Look at the outcomes: a transaction can commit and fail. A repeated id gives the same receipts, and
        must have the same transactions as before. Three errors are final: `IdReusedError`,
        `UsedBeforeError`, and `NonceTakenError` if the id was withdrawn. After any other, repeat the id.
        """
        number, given = parse_id(cycle_id), list(transactions)
        refusals: list[IdReusedError | IdInUseError] = []
        for cycle in (await self._on_thread(lambda: Cycle.of(given, ordered=ordered))).under_each_digest():
            try:
                return await self._settle(number, cycle)
            except (IdReusedError, IdInUseError) as refusal:
                refusals.append(refusal)
        raise refusals[0]

    async def _settle(self, number: int, cycle: Cycle) -> list[Receipt]:
        def begin() -> tuple[Sequence[Batch], _Known]:
            batches = self._sender.sign_pieces(cycle.pieces(number))
            known = self._known(number)
            if not (known.signed or known.takers):
                self._write_signed(number, batches)
            return (known.signed if _is_same(known.signed, batches) else batches), known

        batches, known = await self._on_thread(begin)
        # The chain says which of two cycles has the id. Until it does, the journal's stays there.
        if known.signed and not known.takers and batches is not known.signed:
            read = await self._client.latest_nonces(self.number)
            if read.first_used(nonces_of(number)) is None:
                raise IdInUseError(number)
        return await self._finish(number, batches, known.takers)

    async def resume(self, cycle_id: int | str) -> list[Receipt]:
        """The same for a cycle that is in the journal, for a caller who no longer has its transactions.

        A trade is concluded, and has no receipt if it has not committed.
        """
        number = parse_id(cycle_id)
        known = await self._on_thread(lambda: self._known(number))
        if not known.signed:
            raise _unknown(number)
        if not known.draft:
            return await self._finish(number, *known)
        return [answer] if isinstance(answer := await self.conclude(number), Receipt) else []

    async def unfinished(self) -> list[int]:
        """The ids that this journal has begun and has no final answer for, oldest first."""
        return await self._on_thread(self._journal.unfinished)

    async def grant_capped(
        self, cap_id: int | str, room_id: int | str, account: int, venue: int, *, room: int
    ) -> int:
        """Gives `venue` a mandate with exactly `room`, at most once for the two ids, and returns the meter.

        It takes two cycles, since the mandate is sent only once a receipt shows the meter: sent together,
        a `Cap` that failed would leave it unlimited.
        """
        require(0 <= room < 1 << 63, "a room must be 0 or more, and below 2^63")
        require(parse_id(cap_id) != parse_id(room_id), "a capped mandate needs two different ids")
        opened = await self._succeed(cap_id, [Cap(account, venue)])
        assert isinstance(opened, Metered)
        await self._succeed(room_id, [SetRoom(opened.meter, room), Mandate(account, venue, True)])
        return opened.meter

    async def draft(
        self,
        trade_id: int | str,
        transactions: Iterable[Transaction],
        cosigners: Mapping[int, int | str],
        *,
        valid_for_s: float = 10,
    ) -> Draft:
        """Signs one batch that `cosigners` must sign too, and gives the draft to hand to them.

        `cosigners` has each venue's own id for the trade, which it tells you with the price. The batch uses
        up the id of every signer. The last of them can keep it as an option for `valid_for_s`, so keep that
        short.

        It gives the same batch again until that has expired, and then signs anew. At most one of them
        commits, and once one has it gives that. End every draft with `conclude` or `withdraw`.
        """
        number, given = parse_id(trade_id), list(transactions)
        is_mapping = isinstance(cosigners, Mapping) and len(cosigners) > 0
        require(is_mapping, "a draft needs each cosigner with its own id, such as {1: 270104_00042}")
        numbers = {one: parse_id(cosigners[one]) for one in sorted(cosigners)}
        trade = await self._on_thread(lambda: Cycle.of(given, cosigners=len(numbers)))
        require(len(given) > 0 and len(trade.cuts) == 1, "a trade must be one batch, and not an empty one")
        # This comes before the draft's life starts, since a near liar can make it take longer than that.
        reads = await self._account_reads(given)
        content, read = wire.listed(trade.cuts[0]), await self._client.latest_nonces(self.number)
        if read.first_used(nonces_of(number)) is None:
            await self._client.require_moving_time(read.header.timestamp_ms)

        def sign() -> Batch | Taker | int:
            """Or what has taken the id, or a nonce of it that is used."""
            known, now_ms = self._known(number), read.header.timestamp_ms
            if known.takers:
                return known.takers[0]
            if (used := read.first_used(nonces_of(number))) is not None:
                return used
            old = known.draft
            if known.signed and not (old and old.content == content):
                raise IdInUseError(number)
            is_same = old and (old.venue, old.content, old.numbers) == (self.number, content, numbers)
            if old and is_same and max(now_ms, time.time_ns() // 1_000_000) <= old.valid_until_ms:
                return old
            batch = self._sender.draft(
                given,
                list(numbers),
                first_nonce=nonces_of(number).start,
                valid_for_s=valid_for_s,
                chain_time_ms=now_ms,
                part=Part(dating(now_ms), CYCLE_NONCES - len(given), tuple(numbers.values())),
            )
            self._write_signed(number, [batch])
            return batch

        if isinstance(found := await self._on_thread(sign), Batch):
            if read.header.timestamp_ms < found.date_ms:  # No cosigner would sign it with so old a read.
                read = await self._client.nonces(self.number)
            return Draft(found, read, reads)
        old = (await self._on_thread(lambda: self._known(number))).draft
        async with self._forgetting(number, [old] if old and old.content == content else []):
            taker = found if isinstance(found, Taker) else await self._payer.taker(found, [])
        if isinstance(answer := await self._judge(number, content, taker), Superseded):
            raise NonceTakenError([answer])
        read = await self._client.nonces(taker.batch.venue, at_least=0)
        return Draft(taker.batch, read, reads)

    async def cosign(
        self,
        trade_id: int | str,
        draft: Draft,
        *,
        longest_s: float = 20,
        allow_after: bool = False,
        allow_renewal: bool = False,
    ) -> Draft:
        """Signs another venue's draft, if it uses up `trade_id`. So the trade is paid at most once for that.

        The signature lends the batch EVERY RIGHT of this venue, so first see that its transactions are
        what was agreed. Take the id from your own books, and never from the draft.

        The drafter can delay a signed batch, and then commit or cancel it as prices move. So this refuses a
        draft whose `life_s` is over `longest_s`. Unless you allow them, it also refuses one with an `after`,
        which commits when the drafter chooses, and a second draft under the id, which is a new option at
        the old price. Only the journal knows that a draft is the second.

        This asks nobody, unless the draft is dated ahead of this machine's clock: the chain's time must then
        be seen to move.
        """
        number = parse_id(trade_id)
        batch = self._sender.cosign(draft.batch)
        self._require_names(batch, number)

        def is_known() -> bool:
            known = self._known(number)
            return any(
                one.digest == batch.digest for one in [*known.signed, *(t.batch for t in known.takers)]
            )

        if draft.nonces and not await self._on_thread(is_known):
            await self._client.require_moving_time(draft.nonces.header.timestamp_ms)

        def record() -> None:
            if is_known():
                return
            known = self._known(number)
            if known.takers:
                is_paid = isinstance(known.takers[0].answer_for_trade(number, batch.content), Receipt)
                fate = "paid by another draft" if is_paid else "withdrawn"
                raise InvalidError(f"a draft can never commit, since the id {number} has been {fate}")
            if known.signed:
                require(
                    known.draft is not None and known.draft.content == batch.content,
                    f"a draft is not what you have signed under the id {number}, which may still commit",
                )
                require(
                    allow_renewal, "a draft renews one that you signed, and you have not allowed a renewal"
                )
            require(
                allow_after or batch.after is None,
                f"a draft waits until its venue chooses to use nonce {batch.after}, and you have not"
                " allowed an `after`",
            )
            draft.require_short(longest_s)
            self._write_signed(number, [batch])

        await self._on_thread(record)
        return replace(draft, batch=batch)

    async def conclude(
        self, trade_id: int | str, drafts: Iterable[Draft] = (), *, allow_renewal: bool = False
    ) -> Answer:
        """What became of the trade under this venue's id, whichever draft of it has committed.

        If the journal and `drafts` have every signature between them, this sends the batch. Otherwise it
        waits for another signer to do so. `Superseded` means never: the id has been withdrawn, which this
        does when the draft can no longer commit.

        `Expired` is NOT final, since another draft may commit. A drafter gets it, and so does a cosigner
        with `allow_renewal`. They must then draft or sign again, or `withdraw`.
        """
        number, given = parse_id(trade_id), list(drafts)
        known, batch = await self._on_thread(lambda: self._to_conclude(number, given))
        if known.takers:
            return self._seen(known.takers[0].answer_for_trade(number, batch.content if batch else None))
        assert batch
        whole = Draft(batch)
        for draft in given:
            whole = whole.merged(draft, self._client.genesis)
        while True:
            batch = whole.batch
            fate = await self._payer.wait_for(batch, is_whole=not whole.unsigned)
            if not isinstance(fate, Expired):
                break
            later = (await self._on_thread(lambda: self._known(number))).draft
            if later and later.content == batch.content and later.valid_until_ms > batch.valid_until_ms:
                whole = Draft(later)
                continue
            if allow_renewal or batch.venue == self.number:
                ours = await self._client.nonces(self.number, at_least=fate.proof.header.height)
                if ours.first_used(nonces_of(number)) is None:
                    return fate
            break
        async with self._forgetting(number, [batch]):
            taker = (
                Taker(batch, fate)
                if isinstance(fate, Receipt)
                else await self._payer.end_trade(number, batch)
            )
        return await self._judge(number, batch.content, taker)

    async def withdraw(self, ended_id: int | str) -> list[Receipt]:
        """Uses up what is left of an id, and returns the receipts of whatever had been paid under it.

        NO RECEIPT MEANS NEVER: nothing has been paid under the id, and nothing will be. Any signer of a
        trade may call this, and it needs nothing from the journal.
        """
        number = parse_id(ended_id)
        signed, takers = await self._on_thread(lambda: self._known(number))
        left = nonces_of(number)
        for taken in (taker.receipt.result.spent.get(self.number, range(0)) for taker in takers):
            left = range(taken.stop, left.stop) if left.start in taken else left
        if left:
            await self._payer.use_up(nonces_of(number))
            async with self._forgetting(number, signed):
                takers = await self._payer.takers(number, signed)
            await self._record(number, takers)
        return [self._seen(taker.receipt) for taker in takers if not taker.is_withdrawal]

    async def close_ids(self, first_id: int | str, last_id: int | str) -> None:
        """Uses up what is left of these two ids and all between, and does not say what had been paid.

        Each stretch of skipped ids is a gap until it is closed, and a venue can have 4,095.
        """
        first, last = parse_id(first_id), parse_id(last_id)
        require(0 <= last - first < MAX_CLOSED_IDS, "ids to close must rise, and be at most 2^32")
        await self._payer.use_up(range(nonces_of(first).start, nonces_of(last).stop))

    async def _judge(self, number: int, content: bytes, taker: Taker) -> Receipt | Superseded:
        """Records what took a trade's id, and says what that means for the trade."""
        # Another trade's receipt is kept only beside our draft, so that it never passes for ours.
        old = (await self._on_thread(lambda: self._known(number))).draft
        if old and old.content == content:
            await self._record(number, [taker])
        answer = taker.answer_for_trade(number, content)
        await self._record(number, [taker])
        return self._seen(answer)

    async def _finish(self, number: int, batches: Sequence[Batch], takers: Sequence[Taker]) -> list[Receipt]:
        """Returns the answers that the journal's takers prove, or else gets them and records them first."""
        answers = await self._on_thread(lambda: self._cached_answers(batches, takers))
        if len(answers) < len(batches):
            async with self._forgetting(number, batches):
                answers, found = await self._payer.pay(batches)
            if not any(isinstance(answer, Expired) for answer in answers):
                await self._record(number, found)
        return receipts_of(list(map(self._seen, answers)))

    def _cached_answers(self, batches: Sequence[Batch], takers: Sequence[Taker]) -> list[Answer]:
        answers: list[Answer] = []
        spent = [(taker.receipt.result.spent.get(self.number, range(0)), taker) for taker in takers]
        for batch in batches:
            ours = batch.nonces
            overlapping = [
                taker for used, taker in spent if used.start < ours.stop and ours.start < used.stop
            ]
            answers += [taker.answer_for_part(batch) for taker in overlapping][:1]
        return answers

    async def _succeed(self, cycle_id: int | str, transactions: Sequence[Transaction]) -> Outcome:
        """Settles one batch, and gives its last outcome if none has failed."""
        [receipt] = await self.settle(cycle_id, transactions)
        for outcome in receipt.result.outcomes:
            if isinstance(outcome, Failed):
                raise FailedError(f"cycle {cycle_id} has committed and failed with {outcome.reason}")
        return receipt.result.outcomes[-1]

    def _to_conclude(self, number: int, drafts: Sequence[Draft]) -> tuple[_Known, Batch | None]:
        """The caller's draft may have been signed on another machine, or before the journal was lost."""
        known = self._known(number)
        old = known.draft
        if known.signed and not (old or known.takers):
            raise IdInUseError(number)
        if drafts:
            (given := drafts[0].batch).check(self._client.genesis, blanks=True)
            is_ours = given.signatures.get(self.number, BLANK) != BLANK
            if not old or (is_ours and given.content == old.content):
                self._require_names(given, number)
                if is_ours and not (known.signed or known.takers):
                    self._write_signed(number, [given])
                return known, given
            require(given.content == old.content, "a draft is not the batch that the journal has")
        if not (old or known.takers):
            raise _unknown(number)
        return known, old

    def _require_names(self, draft: Batch, number: int) -> None:
        if draft.venue == self.number:
            names = bool(draft.cosigners) and draft.nonces == nonces_of(number)
        else:
            names = draft.numbers.get(self.number) == number
        require(
            names, f"a draft does not use up the id {number} of venue {self.number}; ask for one that does"
        )

    async def _account_reads(self, trade: Sequence[Transaction]) -> tuple[tuple[int, bytes], ...]:
        # No later read goes back behind this one, so no liar can show an account as not yet opened.
        await self._client.latest_nonces(self.number)
        named = sorted({account for one in trade for account in _accounts_of(one)})
        named, reads = named[:MAX_DESCRIBED], []
        # Any height proves an account's asset and keeper, and the present is unknown to a fast clock.
        read_account = partial(self._client.account, at_least=0)
        for start in range(0, len(named), READS_AT_ONCE):
            reads += await asyncio.gather(*map(read_account, named[start : start + READS_AT_ONCE]))
        return tuple(zip(named, (read.encoded for read in reads), strict=True))

    def _seen(self, answer: A) -> A:
        """No later read is from before an answer, though that came from the journal."""
        if not isinstance(answer, Expired):
            receipt = answer.by if isinstance(answer, Superseded) else answer
            self._client.height = max(self._client.height, receipt.header.height)
        return answer

    def _known(self, number: int) -> _Known:
        """This and the writes belong on the journal's thread."""
        recorded, takers = self._journal.recall(number), []
        signed = {batch.digest: batch for batch in recorded.signed}
        try:
            for stored, encoded in recorded.takers:
                result = (receipt := Receipt.verify(self._client.genesis, encoded)).result
                batch = stored or signed.get(result.batch)
                if not (
                    batch and batch.digest == result.batch and result.took(self.number, nonces_of(number))
                ):
                    raise InvalidError("a receipt is for something else")
                takers.append(Taker(batch, receipt))
        except InvalidError as error:
            problem = f"the journal {self._journal.path} has a false answer for the id {number}: {error}"
            raise JournalError("bad_journal", f"{problem}; move it aside and repeat your ids") from None
        return _Known(recorded.signed, takers)

    def _write_signed(self, number: int, batches: Sequence[Batch]) -> None:
        self._journal.append(Entry(number, Event.SIGNED, [batch.encoded for batch in batches]))

    async def _record(self, number: int, takers: Sequence[Taker]) -> None:
        def write() -> None:
            recorded = self._journal.recall(number)
            signed = {batch.digest for batch in recorded.signed}
            pairs = [
                (None if t.batch.digest in signed else t.batch.encoded, t.receipt.encoded) for t in takers
            ]
            if len(takers) > len(recorded.takers):
                self._journal.append(Entry(number, Event.ANSWERED, takers=pairs))

        await self._on_thread(write)

    @asynccontextmanager
    async def _forgetting(self, number: int, batches: Sequence[Batch]) -> AsyncIterator[None]:
        """Batches that can get no answer must not stay unfinished for ever."""

        def forget() -> None:
            recorded = self._journal.recall(number)
            if not recorded.takers and _is_same(recorded.signed, batches):
                self._journal.append(Entry(number, Event.FORGOTTEN))

        try:
            yield
        except (IdReusedError, UsedBeforeError):
            await self._on_thread(forget)
            raise

    async def _on_thread(self, job: Callable[[], T]) -> T:
        return await asyncio.wrap_future(self._thread.submit(job))


def _unknown(number: int) -> JournalError:
    return JournalError(
        "unknown_id",
        f"the journal has nothing signed under the id {number}, which may still have been paid. Settle, draft"
        " or co-sign it again under that id, or withdraw it",
    )


def _is_same(ours: Sequence[Batch], others: Sequence[Batch]) -> bool:
    """Whether they differ in nothing but their times and signatures."""

    def timeless(batch: Batch) -> object:
        return batch.venue, batch.nonces, batch.after, batch.part, batch.cosigners, batch.content

    return len(ours) > 0 and list(map(timeless, ours)) == list(map(timeless, others))


def _accounts_of(transaction: Transaction) -> Iterable[int]:
    match transaction:
        case Settle(postings):
            return postings
        case Sweep(source, to):
            return source, to
    return ()
