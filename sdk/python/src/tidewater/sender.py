"""Signs cycles, and signs again only what is proved to have expired. It remembers nothing."""

import asyncio
import secrets
import time
from collections import defaultdict
from collections.abc import Awaitable, Callable, Iterable, Sequence
from itertools import count, takewhile

from .batch import Batch, cut, venue_of
from .client import Client
from .delivery import Answer, Expired, Superseded
from .errors import FencedError, NonceTakenError, TooManyRunsError, UnansweredError, require
from .receipt import Receipt
from .signatures import Key, signed_message
from .state import NonceRead, first_with_room
from .transactions import Encoded, Noop, Transaction

MAX_SIGNINGS = 5
# One is lost to each other program that races, and perhaps one each to an old read and to a slow clock.
MAX_FENCES = 8


class Sender:
    """A venue's key with no journal, for one who keeps nonces and batches in a database of their own.

    Nothing here stops a cycle from being signed under new nonces and paid twice. `Venue` does. A batch
    that it signs is valid for `lifetime_s`, and names each signer's entry of `generations`. A venue is in
    generation 0 until it recovers a journal.
    """

    def __init__(self, client: Client, key: Key, *, lifetime_s: float = 20) -> None:
        self.number = venue_of(client.epochs, key)
        client.adopt(key)
        self._client = client
        self._key = key
        self._lifetime_ms = round(1000 * lifetime_s)
        self.generations = defaultdict[int, int](int)
        self.session: int | None = None  # One that it has begun, which each batch names that it signs alone.
        self._fenced_by: NonceRead | None = None

    async def confirm(self) -> int:
        """The latest epoch, once it is confirmed and has this key."""
        if self._fenced_by:
            self.check_generation(self._fenced_by)
        await self._client.confirm_epoch()
        venue_of(self._client.epochs, self._key)
        return self._client.epochs.latest.epoch

    async def read_generation(self, signer: int) -> NonceRead:
        """Names a signer's generation from now on, by the latest of f + 1 reads, which it returns."""
        read = await self._client.latest_nonces(signer)
        self.generations[signer] = max(self.generations[signer], read.generation)
        return read

    def check_generation(self, read: NonceRead) -> None:
        """Raises if a read of its venue shows that it is fenced. It then sends nothing more."""
        if read.has_ended(generation := self.generations[self.number], self.session):
            self._fenced_by = read
            raise FencedError(read.generation, read.header.height, by_recovery=read.generation > generation)

    async def fence(self, read: NonceRead, *, ends_generation: bool) -> NonceRead:
        """Begins a session or a generation that is this call's alone, and gives the venue's state in it.

        It ends a session only in its own generation. `read` may be of any age.
        """
        for _ in range(MAX_FENCES):
            if not ends_generation:
                self.check_generation(read)
            await self.confirm()
            generation, session = max((read.generation, read.session), (self.generations[self.number], 0))
            fence = Batch.sign(
                self._client.epochs,
                self._key,
                [Noop()],
                first_nonce=secrets.randbits(64),  # So that it is like no other fence.
                valid_until_ms=self._valid_until_ms(read.header.timestamp_ms),
                generations=[generation],
                is_fence=True,
                session=None if ends_generation else session,
            )
            [answer] = await self._client.submit([fence])
            if isinstance(answer, Expired) and (read := answer.proof).fence == fence.digest:
                return read
        raise UnansweredError(
            "no fence of this program took effect: the chain is too slow, or another program keeps"
            " fencing with this key. Try again. If that program is not yours, the key is stolen"
        )

    def resigned(self, batch: Batch) -> Batch:
        """With a signature by the present key. A digest covers no signature, so it is the same batch."""
        signature = self._key.sign(signed_message("batch", batch.chain, batch.digest))
        return (
            batch
            if batch.signatures[self.number] == signature
            else batch.with_signature(self.number, signature)
        )

    async def next_nonce(self) -> int:
        """The nonce after those that are used. It knows nothing of batches on their way, so ask only once.

        It also takes up the venue's generation.
        """
        return first_with_room(0, (await self.read_generation(self.number)).used)

    def sign(
        self,
        transactions: Iterable[Transaction] | Encoded,
        *,
        first_nonce: int,
        ordered: bool = False,
        label: bytes = b"",
        after: int | None = None,
    ) -> list[Batch]:
        """Cuts a cycle into batches, which may commit in any order unless they are `ordered`.

        Each has the `label`, and the first waits for the nonce `after`. This takes about 5 µs for each
        transaction, so call it on a thread for a large cycle.
        """
        batches: list[Batch] = []
        for part in cut(transactions, labelled=bool(label or self.generations[self.number])):
            batches.append(self._sign(part, first_nonce, after, label))
            first_nonce += len(part)
            after = first_nonce - 1 if ordered else None
        return batches

    async def settle(
        self, batches: Sequence[Batch], *, save: Callable[[Batch], object] = lambda _: None
    ) -> list[Receipt]:
        """A receipt for each batch. Look at its outcomes: a transaction can commit and fail.

        `save` is given each batch before it is first sent, and any that replaces it after a proof of
        expiry. Keep the latest for each first nonce on disk, and settle those after a crash.
        """
        require(all(batch.venue == self.number for batch in batches), "a batch is another venue's")
        require(
            not any(batch.cosigners for batch in batches), "a co-signed batch cannot be signed again alone"
        )

        async def save_all(unsent: Sequence[Batch]) -> None:
            for batch in unsent:
                save(batch)

        batches = list(map(self.resigned, batches))
        await save_all(batches)
        return receipts_of(await self.deliver(batches, save_all))

    async def deliver(
        self, batches: Sequence[Batch], renewed: Callable[[list[Batch]], Awaitable[None]]
    ) -> list[Answer]:
        """Each batch's last answer. Batches that are signed again are sent once `renewed` has returned."""
        answers: dict[int, Answer] = {}
        unsent = dict(enumerate(batches))
        chained = any(batch.after is not None for batch in batches)
        for signings in count(1):
            await self.confirm()
            latest = await self._client.submit(list(unsent.values()))
            answers.update(zip(unsent, latest, strict=True))
            for answer in latest:
                if isinstance(answer, Expired):
                    self.check_generation(answer.proof)
            # A batch that is chained after one which will never commit is not worth signing again.
            hopeful = takewhile(lambda i: not (chained and isinstance(answers[i], Superseded)), answers)
            expired = {i: answer.proof for i in hopeful if isinstance(answer := answers[i], Expired)}
            if not expired:
                break
            if all(_needs_a_run_too_many(unsent[index], proof) for index, proof in expired.items()):
                raise TooManyRunsError(
                    f"too_many_runs: venue {self.number}'s used nonces are in all the runs allowed, and"
                    f" nonce {unsent[min(expired)].nonces.start} would start another. Fill a gap between"
                    " two runs with `Noop`s, and then settle the same batches again"
                )
            if signings == MAX_SIGNINGS:
                raise UnansweredError(f"some batches expired {signings} times: settle them again later")
            unsent = {
                index: await asyncio.to_thread(self._sign_again, unsent[index], proof)
                for index, proof in expired.items()
            }
            await renewed(list(unsent.values()))
        return list(answers.values())

    def draft(
        self,
        transactions: Sequence[Transaction],
        cosigners: Sequence[int],
        *,
        first_nonce: int,
        valid_for_s: float,
        chain_time_ms: int,
        label: bytes = b"",
    ) -> Batch:
        """Signs one batch, and leaves its cosigners' signatures blank.

        Its life starts at `chain_time_ms`, a certified height's time. By this machine's clock, if that were
        an hour fast, the last cosigner could keep it for an hour.
        """
        batch = Batch.sign(
            self._client.epochs,
            self._key,
            transactions,
            first_nonce=first_nonce,
            valid_until_ms=chain_time_ms + round(1000 * valid_for_s),
            cosigners=cosigners,
            label=label,
            generations=[self.generations[signer] for signer in (self.number, *cosigners)],
        )
        batch.check(self._client.epochs, blanks=True)
        return batch

    def cosign(self, batch: Batch) -> Batch:
        """Lends another venue's batch every right of this one. Nothing here stops a second payment."""
        batch.check(self._client.epochs, blanks=True)
        require(
            self.number in batch.cosigners, f"a draft does not ask for the signature of venue {self.number}"
        )
        return self.resigned(batch)

    def _sign_again(self, old: Batch, proof: NonceRead) -> Batch:
        return self._sign(
            old.encoded_transactions, old.nonces.start, old.after, old.label, proof.header.timestamp_ms
        )

    def _sign(
        self,
        transactions: Encoded,
        first_nonce: int,
        after: int | None,
        label: bytes,
        chain_time_ms: int = 0,
    ) -> Batch:
        return Batch.sign(
            self._client.epochs,
            self._key,
            transactions,
            first_nonce=first_nonce,
            valid_until_ms=self._valid_until_ms(chain_time_ms),
            after=after,
            label=label,
            generations=[self.generations[self.number]],
            session=self.session,
        )

    def _valid_until_ms(self, chain_time_ms: int) -> int:
        # With a slow clock and no regard for the chain's, every replacement would expire in its turn.
        return max(time.time_ns() // 1_000_000, chain_time_ms) + self._lifetime_ms


def receipts_of(answers: Sequence[Answer]) -> list[Receipt]:
    receipts = [answer for answer in answers if isinstance(answer, Receipt)]
    if len(receipts) < len(answers):
        raise NonceTakenError(answers)
    return receipts


def _needs_a_run_too_many(batch: Batch, proof: NonceRead) -> bool:
    """By the proof of its expiry, since a validator's word that it was dropped for that is worth nothing."""
    touches = any(run.start <= batch.nonces.stop and batch.nonces.start <= run.stop for run in proof.used)
    return len(proof.used) == proof.max_runs and not touches
