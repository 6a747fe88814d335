"""A venue that settles each cycle at most once, however often it crashes or asks again.

The venue names each cycle. The journal ties that id to signed batches before they are sent, a
transaction keeps its nonce for ever, and the chain commits each nonce at most once. So after any
error or crash the right thing to do is always the same: settle it again, under the same id.
"""

import asyncio
import time
from collections.abc import Iterable, Sequence
from contextlib import suppress
from dataclasses import replace
from functools import partial
from itertools import count

from .batch import BLANK, Batch, cut
from .delivery import Answer, Expired, Superseded, answer_from_receipt, decode_answer, is_past
from .draft import MAX_DESCRIBED, Draft
from .errors import FailedError, IdReusedError, RekeyedError, require
from .following import NO_ANCESTOR
from .guard import GuardedJournal
from .journal import Entry, Event, Recorded
from .label import Caption, Outline, overlap
from .receipt import Failed, Metered, Outcome, Receipt
from .sender import receipts_of
from .state import NonceRead
from .transactions import Cap, Encoded, Mandate, SetRoom, Settle, Sweep, Transaction, encode_all

MAX_ID_BYTES = 255
READS_AT_ONCE = 8
WATCH_EVERY_S = 0.25
# So often, one who waits asks f + 1 validators, so that no liar can keep it waiting with an old read.
WIDELY_ONE_IN = 16


class Venue(GuardedJournal):
    """A venue's key and its journal. Use it in `with`.

    Keep one journal for each key, and sign with that key nowhere else. A missing journal is made only for
    a key that has never settled. `Venue.recover` rebuilds one that is lost or old.
    """

    async def settle(
        self, cycle_id: str, transactions: Iterable[Transaction], *, ordered: bool = False
    ) -> list[Receipt]:
        """Settles a cycle at most once for `cycle_id`, and returns a receipt for each batch.

        Look at the outcomes: a transaction can commit and fail. For an id that is finished, the
        receipts come from the journal and nothing is sent. For one that is unfinished, the same batches
        are sent again. Either way the transactions must be the same as before, and as ordered.
        """
        _check_id(cycle_id)
        given = list(transactions)
        async with self._turn(cycle_id):
            cycle = await self._on_thread(partial(encode_all, given))
            if (recorded := await self._recall(cycle_id)) is None:
                recorded = await self._on_thread(lambda: self._begin(cycle_id, cycle, ordered))
            elif recorded.incomplete:
                recorded = await self._on_thread(
                    partial(self._fill_holes, cycle_id, recorded, cycle, ordered)
                )
            elif recorded.is_cosigned or not await self._on_thread(
                partial(_is_signed_as, cycle, ordered, recorded.batches)
            ):
                raise _reused(cycle_id)
            return await self._finish(cycle_id, recorded)

    async def resume(self, cycle_id: str) -> list[Receipt]:
        """The same for a cycle that is in the journal, for a caller who no longer has its transactions.

        A co-signed one is concluded, and has no receipt if it did not commit.
        """
        async with self._turn(cycle_id):
            if not (recorded := await self._whole(cycle_id)).is_cosigned:
                return await self._finish(cycle_id, recorded)
        return [answer] if isinstance(answer := await self.conclude(cycle_id), Receipt) else []

    async def grant_capped(self, cycle_id: str, account: int, venue: int, *, room: int) -> int:
        """Gives `venue` a mandate with exactly `room`, at most once for the id, and returns the meter.

        Its two cycles are `ID/cap` and `ID/room`. The mandate is sent only once a receipt shows the meter:
        sent together, a `Cap` that failed would leave it unlimited.
        """
        require(0 <= room < 1 << 63, "a room must be 0 or more, and below 2^63")
        _check_id(f"{cycle_id}/room")
        opened = await self._succeed(f"{cycle_id}/cap", [Cap(account, venue)])
        assert isinstance(opened, Metered)
        await self._succeed(f"{cycle_id}/room", [SetRoom(opened.meter, room), Mandate(account, venue, True)])
        return opened.meter

    async def draft(
        self,
        cycle_id: str,
        transactions: Iterable[Transaction],
        cosigners: Sequence[int],
        *,
        valid_for_s: float = 10,
    ) -> Draft:
        """Signs one batch that `cosigners` must sign too, and gives the draft to hand to them.

        The last cosigner can keep it as an option for `valid_for_s`, so keep that short.

        For the same id it gives the same batch again, until that is proved to have expired. It is then
        signed anew, on the same nonces, and the draft carries the proof. That is also the way on if a
        cosigner has recovered its journal, and so ended the generation that is named. End every draft with
        `conclude` or `withdraw`: until then its nonces are a gap.
        """
        _check_id(cycle_id)
        require(len(cosigners) > 0, "a draft needs a cosigner")
        cycle = list(transactions)
        require(self.number not in cosigners, "cosigners must be 1 to 15 other venues, in rising order")
        if max(cosigners) >= len(self._client.epochs.latest.venues):
            await self._client.confirm_epoch()

        def signers(recorded: Recorded) -> list[tuple[int, ...]]:
            return [tuple(batch.signatures) for batch in recorded.batches]

        def sign(first_nonce: int) -> Batch:
            outline = Outline.new(self.number, first_nonce, cycle, cosigners=cosigners)
            return self._sender.draft(
                cycle,
                cosigners,
                first_nonce=first_nonce,
                valid_for_s=valid_for_s,
                chain_time_ms=chain_time_ms,
                label=self._labels.seal(Caption(cycle_id, outline)),
            )

        def begin() -> Draft:
            batch = sign(self._journal.next_nonce)
            self._journal.append(Entry(cycle_id, Event.BEGUN, [batch.encoded], batch.nonces.stop))
            return Draft(batch)

        async with self._turn(cycle_id):
            recorded = await self._recall(cycle_id)
            reads = await asyncio.gather(*map(self._sender.read_generation, cosigners))
            chain_time_ms = max(read.header.timestamp_ms for read in reads)
            if recorded and (outline := recorded.incomplete):
                lost = sign(outline.nonces.start)
                if Outline.of([lost]) != outline:
                    raise _reused(cycle_id)
                await self._record(cycle_id, Event.RENEWED, [lost.encoded])
                recorded = await self._whole(cycle_id)
            if recorded is None:
                draft = await self._on_thread(begin)
            elif signers(recorded) != [(self.number, *cosigners)] or not _is_signed_as(
                cycle, False, recorded.batches
            ):
                raise _reused(cycle_id)
            elif recorded.answers is None:
                draft = await self._draft_again(cycle_id, recorded, valid_for_s)
            else:
                draft = Draft(recorded.batches[0])
            await self._note(cycle_id)
        if draft.nonces is None:
            draft = replace(draft, nonces=await self._client.nonces(self.number, at_least=0))
        draft = await self._described(replace(draft, batch=self._sender.resigned(draft.batch)))
        return draft.in_latest(self._client.epochs)

    async def cosign(
        self,
        cycle_id: str,
        draft: Draft,
        *,
        longest_s: float = 20,
        allow_after: bool = False,
        allow_renewal: bool = False,
    ) -> Draft:
        """Signs another venue's draft, at most once for the id.

        That takes as long as a commit: a note of the signature goes on the chain first, so that it is not
        forgotten if the journal is lost.

        The signature lends the batch EVERY RIGHT of this venue, so first see that its transactions are
        what was agreed. Take the id from your own books: a second draft of the same trade is refused
        only if it is signed under the same id.

        The drafter can delay a signed batch, and then commit or cancel it as prices move. So this refuses a
        draft whose `life_s` is over `longest_s`. Unless you allow them, it also refuses one with an `after`,
        which commits when the drafter chooses, and the renewal of one that you signed and that has expired,
        which is a new option at the old price.
        """
        _check_id(cycle_id)
        self._client.epochs.extend(draft.hand_overs)
        draft = draft.in_latest(self._client.epochs)
        batch = self._sender.cosign(draft.batch)

        outline = Outline.of([batch])

        def record(event: Event) -> None:
            other = self._journal.cosigned.get(outline, cycle_id)
            require(other == cycle_id, f"a draft has been co-signed already, under the id {other!r}")
            self._check_named_generation(batch)
            self._journal.append(Entry(cycle_id, event, [batch.encoded], self._journal.next_nonce))

        async with self._turn(cycle_id):
            earlier = await self._recall(cycle_id)
            # Only now is the epoch confirmed, without which retired keys could have dated the draft.
            draft.in_latest(self._client.epochs)
            if not (earlier and [one.digest for one in earlier.batches] == [batch.digest]):
                if earlier and await self._is_new_option(cycle_id, draft, earlier):
                    require(
                        allow_renewal,
                        "a draft renews one that you signed, and you have not allowed a renewal",
                    )
                require(
                    allow_after or batch.after is None,
                    f"a draft waits until its venue chooses to use nonce {batch.after}, and you have not"
                    " allowed an `after`",
                )
                draft.require_short(longest_s)
                # The journal keeps no batch of an id that is in conflict. A drafter handed one over again
                # for a new deal, and the old receipt passed for that deal's payment.
                if earlier is None and await self._on_thread(lambda: outline not in self._journal.cosigned):
                    used = (await self._client.latest_nonces(batch.venue)).used
                    require(
                        not any(overlap(run, batch.nonces) for run in used),
                        "a draft's nonces are used already, so it can pay nothing new; ask for a new one",
                    )
                await self._finish_pending_note(cycle_id, earlier)
                await self._on_thread(partial(record, Event.RENEWED if earlier else Event.BEGUN))
            elif earlier.answers is None:
                self._check_named_generation(batch)
            await self._note(cycle_id)
        return replace(draft, batch=batch)

    async def conclude(self, cycle_id: str, drafts: Iterable[Draft] = ()) -> Answer:
        """The final answer for the batch that was drafted or co-signed under the id.

        If the journal and `drafts` have every signature between them, this sends the batch. Otherwise it
        waits for another signer to do so, or for the batch to expire. After `Expired`, nothing has
        moved, and the batch's venue may draft it again.
        """
        if (journaled := await self._whole(cycle_id)).needs_note:
            async with self._turn(cycle_id):
                batch, recorded = await self._cosigned(cycle_id)
        else:
            batch, recorded = self._with_answer(cycle_id, journaled)
        whole = Draft(batch)
        for draft in drafts:
            self._client.epochs.extend(draft.hand_overs)
            whole = whole.merged(draft, self._client.epochs)
        while recorded is None:
            # The wait may be long, so it is out of turn: another call may bring the signatures.
            batch = whole.batch
            answer = await self._send_or_watch(batch)
            async with self._turn(cycle_id):
                latest, recorded = await self._cosigned(cycle_id)
                if latest.digest != batch.digest:
                    # It was renewed meanwhile, and what superseded it may be that very trade.
                    whole = Draft(latest)
                elif recorded is None:
                    answer = await self._adopt_twin(cycle_id, batch, answer)
                    # Our own draft stays unfinished when it expires: its nonces have still to be used.
                    if batch.venue == self.number and isinstance(answer, Expired):
                        self._sender.check_generation(answer.proof)
                    else:
                        await self._check_withdrawn(cycle_id, batch, answer)
                        await self._record_answers(cycle_id, [answer])
                    return answer
        return recorded

    async def withdraw(self, cycle_id: str) -> Answer:
        """Uses up the nonces of this venue's draft, so that it can never commit, and gives its answer.

        That is `Superseded`, or a RECEIPT if a cosigner sent it first.
        """
        async with self._turn(cycle_id):
            batch, answer = await self._cosigned(cycle_id)
            require(batch.venue == self.number, "only the venue that drafted a batch can withdraw it")
            if answer is None:
                taken = await self._send_noops(batch.nonces, self._note_label(cycle_id, batch))
                answer = answer_from_receipt(batch, taken.by if isinstance(taken, Superseded) else taken)
                await self._check_withdrawn(cycle_id, batch, answer)
                await self._record_answers(cycle_id, [answer])
            return answer

    async def unfinished(self) -> list[str]:
        """The ids of cycles that may be partly paid, oldest first. Only settling or resuming sends them."""
        return await self._on_thread(self._journal.unfinished)

    def _begin(self, cycle_id: str, cycle: Encoded, ordered: bool) -> Recorded:
        first_nonce, chained = self._journal.next_nonce, ordered and len(list(cut(cycle, labelled=True))) > 1
        label = self._labels.seal(
            Caption(cycle_id, Outline.new(self.number, first_nonce, cycle, chained=chained))
        )
        batches = self._sender.sign(cycle, first_nonce=first_nonce, ordered=ordered, label=label)
        signed = [batch.encoded for batch in batches]
        self._journal.append(Entry(cycle_id, Event.BEGUN, signed, first_nonce + len(cycle)))
        return Recorded(batches)

    def _fill_holes(self, cycle_id: str, recorded: Recorded, cycle: Encoded, ordered: bool) -> Recorded:
        """Signs the transactions that a recovery could not find, on the nonces that they had."""
        outline = recorded.incomplete
        assert outline
        first, label = outline.nonces.start, self._labels.seal(Caption(cycle_id, outline))
        if Outline.new(self.number, first, cycle, chained=ordered) != outline:
            raise _reused(cycle_id)
        # Only its label ties a recovered batch to the cycle, and a thief can copy that.
        for batch in recorded.batches:
            part = cycle[batch.nonces.start - first : batch.nonces.stop - first]
            if batch.nonces.start < first or list(part) != list(batch.encoded_transactions):
                raise _reused(cycle_id)
        starts = [first, *(batch.nonces.stop for batch in recorded.batches)]
        stops = [*(batch.nonces.start for batch in recorded.batches), outline.nonces.stop]
        missing: list[Batch] = []
        for start, stop in zip(starts, stops, strict=True):
            after, hole = (
                start - 1 if ordered and start > first else None,
                Encoded(cycle[start - first : stop - first]),
            )
            missing += self._sender.sign(hole, first_nonce=start, ordered=ordered, label=label, after=after)
        self._journal.append(entry := Entry(cycle_id, Event.RENEWED, [batch.encoded for batch in missing]))
        recorded.apply(entry)
        return recorded

    async def _finish(self, cycle_id: str, recorded: Recorded) -> list[Receipt]:
        """Returns the journal's answers, or else gets them and records them first."""

        async def renewed(batches: list[Batch]) -> None:
            # Or after a crash the venue would take its own receipt for another batch's.
            await self._record(cycle_id, Event.RENEWED, [batch.encoded for batch in batches])

        epochs = self._client.epochs
        if recorded.answers is None:
            kept = [
                await self._on_thread(partial(Receipt.verify_offline, epochs, one))
                for one in recorded.receipts
            ]
            paid = {one.result.batch: one for one in kept}
            unpaid = [batch for batch in recorded.batches if batch.digest not in paid]
            if epochs.former_keys(self.number):
                unpaid = await self._on_thread(lambda: list(map(self._sender.resigned, unpaid)))
            fresh = await self._sender.deliver(unpaid, renewed)
            if takers := await self._renewed_elsewhere(unpaid, fresh):
                await renewed(takers)
                return await self._finish(cycle_id, await self._whole(cycle_id))
            rest = iter(fresh)
            answers = [paid.get(batch.digest) or next(rest) for batch in recorded.batches]
            await self._record_answers(cycle_id, answers)
        else:
            pairs = zip(recorded.batches, recorded.answers, strict=True)
            answers = await self._on_thread(lambda: [decode_answer(epochs, *pair) for pair in pairs])
        receipts = receipts_of(answers)
        self._client.height = max([self._client.height, *(receipt.header.height for receipt in receipts)])
        return receipts

    async def _succeed(self, cycle_id: str, transactions: Sequence[Transaction]) -> Outcome:
        """Settles one batch, and gives its last outcome if none has failed."""
        [receipt] = await self.settle(cycle_id, transactions)
        for outcome in receipt.result.outcomes:
            if isinstance(outcome, Failed):
                raise FailedError(
                    f"cycle {cycle_id!r} failed with {outcome.reason}; mend that, and use a new id"
                )
        return receipt.result.outcomes[-1]

    async def _cosigned(self, cycle_id: str) -> tuple[Batch, Answer | None]:
        """The one batch of the id, with its note on the chain. The caller has the turn."""
        if (recorded := await self._whole(cycle_id)).needs_note:
            await self._note(cycle_id)
        return self._with_answer(cycle_id, recorded)

    async def _is_new_option(self, cycle_id: str, draft: Draft, earlier: Recorded) -> bool:
        """Refuses a draft that may not replace what was signed under the id, and says if it lasts longer."""
        # The recovery's fence has ended what was signed before.
        if not earlier.batches and earlier.recovered == Outline.of([draft.batch]):
            return draft.batch.valid_until_ms > earlier.noted_until_ms
        if not (earlier.is_cosigned and earlier.batches and draft.renews(earlier.batches[0])):
            raise _reused(cycle_id)
        # With retired keys a drafter forged a fence of its own in an epoch that had ended, and the cosigner
        # forgot a batch that then committed.
        await self._client.confirm_epoch()
        header = draft.in_latest(self._client.epochs).require_expired(earlier.batches[0])
        require(await self._client.ancestor(header.height) in (None, header.digest), NO_ANCESTOR)
        return True

    def _check_named_generation(self, batch: Batch) -> None:
        """A signature for a later generation would come to life at the very recovery that should end it."""
        named, ours = batch.generations[1 + batch.cosigners.index(self.number)], self._journal.generation
        require(
            named == ours,
            f"a draft names generation {named} of this venue, and this journal is of generation {ours}. If"
            " the journal has been recovered since it was drafted, have the same id drafted again once it has"
            " expired. If another has, use that one",
        )

    async def _finish_pending_note(self, cycle_id: str, recorded: Recorded | None) -> None:
        """An interrupted note may be on the chain with the old time, so its nonce cannot serve a renewal."""
        if recorded and recorded.pending_note is not None:
            await self._note(cycle_id)

    def _with_answer(self, cycle_id: str, recorded: Recorded) -> tuple[Batch, Answer | None]:
        if not recorded.is_cosigned:
            raise _reused(cycle_id)
        [batch] = recorded.batches
        if recorded.answers is None:
            return batch, None
        answer = decode_answer(self._client.epochs, batch, recorded.answers[0])
        if isinstance(answer, Receipt):
            self._client.height = max(self._client.height, answer.header.height)
        return batch, answer

    async def _draft_again(self, cycle_id: str, recorded: Recorded, valid_for_s: float) -> Draft:
        """The draft of a batch that has no answer yet, signed anew if it has expired."""
        await self._finish_pending_note(cycle_id, recorded)
        [batch] = recorded.batches
        # Validators' reads lag a little, and one from before an expiry that we know of proves nothing.
        lapsed_ms = batch.valid_until_ms if batch.valid_until_ms <= 1000 * time.time() else -1
        while True:
            if isinstance(read := await self._look_up(batch, widely=True), Receipt):
                return Draft(batch)
            self._sender.check_generation(read)
            is_recent = read.header.timestamp_ms > max(lapsed_ms, recorded.replaced_until_ms)
            if is_recent and read.generation == self._journal.generation:
                break
            await asyncio.sleep(WATCH_EVERY_S)
        if is_past(read, batch):
            batch = self._sender.draft(
                batch.transactions,
                batch.cosigners,
                first_nonce=batch.nonces.start,
                valid_for_s=valid_for_s,
                chain_time_ms=read.header.timestamp_ms,
                label=batch.label,
            )
            await self._record(cycle_id, Event.RENEWED, [batch.encoded])
        # The read goes with a batch that has not expired too, which may itself be a renewal.
        return Draft(batch, read)

    async def _described(self, draft: Draft) -> Draft:
        named = sorted({account for one in draft.batch.transactions for account in _accounts_of(one)})
        named, reads = named[:MAX_DESCRIBED], []
        for start in range(0, len(named), READS_AT_ONCE):
            reads += await asyncio.gather(*map(self._client.account, named[start : start + READS_AT_ONCE]))
        founded = len(self._client.genesis.assets)
        if any(read.account and read.account.asset >= founded for read in reads):
            draft = replace(draft, council=(await self._client.council()).encoded)
        return replace(draft, reads=tuple(zip(named, (read.encoded for read in reads), strict=True)))

    async def _send_or_watch(self, batch: Batch) -> Answer:
        """Sends the batch for as long as it has every signer's present signature, and otherwise waits."""
        batch = self._sender.resigned(batch)
        while True:
            await self._sender.confirm()
            if BLANK in batch.in_latest(self._client.epochs).signatures.values():
                return await self._watch(batch)
            with suppress(RekeyedError):
                return (await self._client.submit([batch]))[0]

    async def _watch(self, batch: Batch) -> Answer:
        """Waits for the answer of a batch that only another can send."""
        asked = count(1)
        while True:
            found = await self._look_up(batch, widely=next(asked) % WIDELY_ONE_IN == 0)
            if isinstance(found, Receipt):
                return answer_from_receipt(batch, found)
            if is_past(found, batch):
                return Expired(found, found.encoded)
            await asyncio.sleep(WATCH_EVERY_S)

    async def _look_up(self, batch: Batch, *, widely: bool) -> Receipt | NonceRead:
        """If it asks `widely`, that is no older than what some honest validator has."""
        if widely:
            await self._client.latest_nonces(batch.venue)
        return await self._client.lookup(batch.venue, batch.nonces.start, at_least=0)


def _check_id(cycle_id: str) -> None:
    is_id = isinstance(cycle_id, str) and 0 < len(cycle_id.encode()) <= MAX_ID_BYTES
    require(is_id, "a cycle's id must be text of 1 to 255 bytes")


def _reused(cycle_id: str) -> IdReusedError:
    return IdReusedError(
        f"the id {cycle_id!r} belongs to a different cycle; nothing was sent. A new cycle needs a new id"
    )


def _accounts_of(transaction: Transaction) -> Iterable[int]:
    match transaction:
        case Settle(postings):
            return postings
        case Sweep(source, to):
            return source, to
    return ()


def _is_signed_as(cycle: Sequence[Transaction] | Encoded, ordered: bool, batches: Sequence[Batch]) -> bool:
    # By their bytes: two mappings are equal in any order, and the order of postings decides the draws.
    signed = Encoded(one for batch in batches for one in batch.encoded_transactions)
    chained = any(batch.after is not None for batch in batches)
    return signed == encode_all(cycle) and (len(batches) <= 1 or chained == ordered)
