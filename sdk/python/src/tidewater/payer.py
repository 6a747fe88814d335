"""Uses up the nonces of ids on the chain, and finds out what took them. It remembers nothing.

The answer for an id is always the batch that took its nonces, and never the fate of one signing, since
another machine may have made another. So any number of these may run at once, on any clocks.
"""

import asyncio
from collections.abc import Coroutine, Iterable, Sequence
from contextlib import suppress
from itertools import count, cycle
from typing import NoReturn, TypeVar

from .batch import CYCLE_NONCES, Batch, nonces_of
from .client import Client
from .cycle import NO_CYCLE, Taker, reused, withdrawals
from .delivery import Answer, Expired, Superseded
from .errors import NotHeldError, UnansweredError, UsedBeforeError
from .receipt import Receipt
from .sender import MAX_SIGNINGS, Sender, expired_too_often, lacks_room, no_room
from .state import NonceRead
from .validators import RECANCEL_AFTER_S

T = TypeVar("T")

WATCH_EVERY_S = 0.25
# So often, one who waits asks f + 1 validators, so that no liar can keep it waiting with an old read.
WIDELY_ONE_IN = 16
OVERDUE_S = 2  # After so long with no answer, it looks whether the ledger is dropping the batches.
NO_ROOM_FOR_MS = 5000  # Other cycles that are on their way may soon make room.


class Payer:
    def __init__(self, client: Client, sender: Sender) -> None:
        self._client, self._sender, self._venue = client, sender, sender.number

    async def pay(self, batches: Sequence[Batch]) -> tuple[list[Answer], list[Taker]]:
        """The answer for each batch of a cycle, and the takers that prove those."""
        number, unsent = batches[0].nonces.start // CYCLE_NONCES, dict(enumerate(batches))
        is_ordered = batches[-1].after is not None
        answers: list[Answer | None] = [None] * len(batches)  # None stays where the taker has been pruned.
        takers: dict[int, Taker] = {}
        for signings in count(1):
            sent = list(unsent.values())
            for index, fate in zip(unsent, await self._fates(sent, await self._submit(sent)), strict=True):
                if isinstance(fate, Taker):
                    answers[index] = fate.answer_for_part(batches[index])
                    takers[fate.batch.nonces.start] = fate
                else:
                    answers[index] = fate
            expired = []
            for index, answer in enumerate(answers):
                if is_ordered and isinstance(answer, Superseded):
                    break  # The rest wait for a batch that will never commit.
                if isinstance(answer, Expired):
                    expired.append(index)
            if not expired:
                break
            latest = await self._client.latest_nonces(self._venue)  # A liar's proof may be hours old.
            _require_not_reused(sent[0], latest)
            if lacks_room(stuck := [unsent[index] for index in expired], latest):
                raise no_room(stuck[0], latest)
            if signings == MAX_SIGNINGS:
                raise expired_too_often()
            unsent = {i: await asyncio.to_thread(self._sender.sign_again, unsent[i], latest) for i in expired}
        if not all(answers):
            _require_not_reused(batches[0], await self._client.latest_nonces(self._venue))
            raise UsedBeforeError(number, answers)
        return [answer for answer in answers if answer], [takers[start] for start in sorted(takers)]

    async def wait_for(self, draft: Batch, *, is_whole: bool) -> Receipt | Expired | None:
        """Sends a draft if it has every signature. None means that a signer's nonces are used."""

        async def send() -> Receipt | Expired | None:
            with suppress(NotHeldError):
                [answer] = await self._client.submit([draft])
                return None if isinstance(answer, Superseded) else answer
            return None

        async def watch() -> Receipt | Expired | None:
            # Validators give no final answer for a draft that is dropped because a cosigner's id is used.
            await asyncio.sleep(OVERDUE_S * is_whole)
            wanted = {draft.venue: draft.nonces} | {one: nonces_of(n) for one, n in draft.numbers.items()}
            signers, turns = cycle(wanted), count(1)
            while True:
                read = await self._read(signer := next(signers), next(turns))
                if read.first_used(wanted[signer]) is not None:
                    return None
                if signer == draft.venue and read.header.timestamp_ms > draft.valid_until_ms:
                    return Expired(read)
                await asyncio.sleep(WATCH_EVERY_S)

        return await (_first_of(send(), watch()) if is_whole else watch())

    async def end_trade(self, number: int, draft: Batch | None) -> Taker:
        """What took the id. If nothing has, it is withdrawn. It never fills the holes of a cycle."""
        nonces = nonces_of(number)
        used = (await self.use_up(nonces, if_untouched=True)).first_used(nonces)
        assert used is not None
        return await self.taker(used, [draft] if draft else [])

    async def use_up(self, nonces: range, *, if_untouched: bool = False) -> NonceRead:
        """Withdraws what is unused of some ids, and returns a read that shows it."""
        fruitless, read = 0, await self._client.latest_nonces(self._venue)
        while (holes := read.unused(nonces)) and not (if_untouched and holes != [nonces]):
            if fruitless == MAX_SIGNINGS:
                raise expired_too_often()
            pieces, now_ms = list(withdrawals(read, nonces)), read.header.timestamp_ms
            await self._submit(await asyncio.to_thread(self._sender.sign_pieces, pieces, now_ms))
            read = await self._client.latest_nonces(self._venue)
            fruitless += read.unused(nonces) == holes
        return read

    async def takers(self, number: int, known: Sequence[Batch]) -> list[Taker]:
        """All that took the nonces of an id which is used up, in their order."""
        receipts, nonces = list[Receipt](), nonces_of(number)
        while nonces:
            if not (receipt := await self._client.receipt_if_held(self._venue, nonces.start)):
                raise UsedBeforeError(number)
            receipts.append(receipt)
            nonces = range(receipt.result.spent[self._venue].stop, nonces.stop)
        takers = [one for one in await self._with_batches(receipts, known) if one]
        if len(takers) < len(receipts):
            raise UsedBeforeError(number)
        return takers

    async def taker(self, used_nonce: int, known: Sequence[Batch]) -> Taker:
        receipt = await self._client.receipt_if_held(self._venue, used_nonce)
        if not (receipt and (taker := (await self._with_batches([receipt], known))[0])):
            raise UsedBeforeError(used_nonce // CYCLE_NONCES)
        return taker

    async def _fates(
        self, batches: Sequence[Batch], answers: Sequence[Answer | None]
    ) -> list[Taker | Expired | None]:
        """None is for a batch of which a nonce is proved to be used, at a height that has been pruned."""
        read = None if all(answers) else await self._client.latest_nonces(self._venue)
        fates: list[Taker | Expired | None] = [None] * len(batches)
        receipts, is_held = dict[int, Receipt](), True
        for index, (batch, answer) in enumerate(zip(batches, answers, strict=True)):
            if isinstance(answer, Receipt | Superseded):
                receipts[index] = answer if isinstance(answer, Receipt) else answer.by
                continue
            proof = answer.proof if answer else read
            assert proof
            if (used := proof.first_used(batch.nonces)) is not None:
                # Each search asks every validator, and after one in vain the cycle has no whole answer.
                if is_held and (receipt := await self._client.receipt_if_held(self._venue, used)):
                    receipts[index] = receipt
                is_held = index in receipts
            elif answer:
                fates[index] = answer
            else:
                raise NotHeldError(answers)
        takers = await self._with_batches(list(receipts.values()), batches)
        for index, taker in zip(receipts, takers, strict=True):
            fates[index] = taker
        return fates

    async def _with_batches(self, receipts: Sequence[Receipt], known: Iterable[Batch]) -> list[Taker | None]:
        """It fetches each height once, and only for a batch that is not `known`."""
        batches = {batch.digest: batch for batch in known}
        wanted = {receipt.result.batch for receipt in receipts}
        for height in sorted({one.header.height for one in receipts if one.result.batch not in batches}):
            if record := await self._client.record_if_held(height):
                batches.update(
                    (batch.digest, batch) for batch, _ in record.committed if batch.digest in wanted
                )
        return [Taker(batch, one) if (batch := batches.get(one.result.batch)) else None for one in receipts]

    async def _submit(self, batches: Sequence[Batch]) -> Sequence[Answer | None]:
        async def send() -> Sequence[Answer | None]:
            try:
                return await self._client.submit(batches)
            except NotHeldError as error:
                return error.answers

        return await _first_of(send(), self._explain_drops(batches))

    async def _explain_drops(self, batches: Sequence[Batch]) -> NoReturn:
        """A drop proves nothing, and a batch that a fast clock has dated may not expire for hours."""
        full_since_ms, turns = None, count(1)
        while True:
            await asyncio.sleep(OVERDUE_S)
            with suppress(UnansweredError):
                # A liar could show a leaf that was full long ago.
                read = await self._read(self._venue, 0 if full_since_ms else next(turns))
                _require_not_reused(batches[0], read)
                now_ms = read.header.timestamp_ms
                full_since_ms = (full_since_ms or now_ms) if lacks_room(batches, read) else None
                if full_since_ms and now_ms > full_since_ms + NO_ROOM_FOR_MS:
                    raise no_room(batches[0], read)

    async def _read(self, venue: int, turn: int) -> NonceRead:
        if turn % WIDELY_ONE_IN == 0:
            return await self._client.latest_nonces(venue)
        return await self._client.nonces(venue, at_least=0)


def _require_not_reused(ours: Batch, read: NonceRead) -> None:
    """A withdrawal of an id that has meanwhile been partly paid is merely superseded."""
    assert ours.part
    number, digest = ours.nonces.start // CYCLE_NONCES, ours.part.cycle
    if digest != NO_CYCLE and read.open.get(number, digest) != digest:
        raise reused(number)


async def _first_of(*jobs: Coroutine[None, None, T]) -> T:
    """What the first to end returns or raises. Of several that end together, the earliest given counts."""
    tasks = [asyncio.create_task(job) for job in jobs]
    try:
        await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
        return next(task for task in tasks if task.done()).result()
    finally:
        for task in tasks:
            _stop(task)


def _stop(task: asyncio.Task[T]) -> None:
    if task.cancel():
        task.get_loop().call_later(RECANCEL_AFTER_S, _stop, task)
    elif not task.cancelled():
        task.exception()  # Nobody else will look at it.
