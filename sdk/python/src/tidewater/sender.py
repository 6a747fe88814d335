"""Signs cycles, and signs again only what is proved to have expired. It remembers nothing."""

import asyncio
import time
from collections.abc import Callable, Iterable, Sequence
from itertools import count, takewhile

from .batch import CYCLE_NONCES, Batch, Part, cut, venue_of
from .client import Client
from .cycle import Piece
from .delivery import Answer, Expired, Superseded
from .errors import NonceTakenError, TooManyRunsError, UnansweredError, require
from .receipt import Receipt
from .signatures import Key, signed_message
from .state import MAX_NONCE_RUNS, MAX_OPEN_CYCLES, NonceRead
from .transactions import Encoded, Transaction

MAX_SIGNINGS = 5


class Sender:
    """A venue's key with no journal, for one who keeps nonces and batches in a database of their own.

    Nothing here stops a cycle from being signed under new nonces and paid twice. `Venue` does, so never
    use both with one key. A batch that it signs is valid for `lifetime_s`, counted from `clock_ms()`.
    """

    def __init__(
        self,
        client: Client,
        key: Key,
        *,
        lifetime_s: float = 20,
        clock_ms: Callable[[], int] = lambda: time.time_ns() // 1_000_000,
    ) -> None:
        self.number = venue_of(client.genesis, key)
        client.adopt(key)
        self._client = client
        self._key = key
        self._lifetime_ms = round(1000 * lifetime_s)
        self._clock_ms = clock_ms

    async def next_nonce(self) -> int:
        """One past the highest used nonce. It knows nothing of batches on their way, so ask only once."""
        used = (await self._client.latest_nonces(self.number)).used
        return used[-1].stop if used else 0

    def sign(
        self, transactions: Iterable[Transaction | Encoded], *, first_nonce: int, ordered: bool = False
    ) -> list[Batch]:
        """Cuts a cycle into batches, which may commit in any order unless they are `ordered`.

        This takes about 5 µs for each transaction, so call it on a thread for a large cycle.
        """
        pieces: list[Piece] = []
        for part in cut(transactions):
            pieces.append(Piece(part, first_nonce, first_nonce - 1 if ordered and pieces else None))
            first_nonce += len(part)
        return self.sign_pieces(pieces)

    def sign_pieces(self, pieces: Iterable[Piece], chain_time_ms: int = 0) -> list[Batch]:
        # With a slow clock and no regard for the chain's, every replacement would expire in its turn.
        return [
            Batch.sign(
                self._client.genesis,
                self._key,
                piece.transactions,
                first_nonce=piece.first_nonce,
                valid_until_ms=max(self._clock_ms(), chain_time_ms) + self._lifetime_ms,
                after=piece.after,
                part=piece.part,
            )
            for piece in pieces
        ]

    def sign_again(self, old: Batch, proof: NonceRead) -> Batch:
        piece = Piece(old.transactions, old.nonces.start, old.after, old.part)
        return self.sign_pieces([piece], proof.header.timestamp_ms)[0]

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
        answers: dict[int, Answer] = {}
        unsent = dict(enumerate(batches))
        chained = any(batch.after is not None for batch in batches)
        for signings in count(1):
            for batch in unsent.values():
                save(batch)
            answers.update(zip(unsent, await self._client.submit(list(unsent.values())), strict=True))
            # A batch that is chained after one which will never commit is not worth signing again.
            hopeful = takewhile(lambda i: not (chained and isinstance(answers[i], Superseded)), answers)
            expired = [index for index in hopeful if isinstance(answers[index], Expired)]
            if not expired:
                break
            latest = await self._client.latest_nonces(self.number)  # A liar's proof may be hours old.
            if lacks_room(stuck := [unsent[index] for index in expired], latest):
                raise no_room(stuck[0], latest)
            if signings == MAX_SIGNINGS:
                raise expired_too_often()
            unsent = {i: await asyncio.to_thread(self.sign_again, unsent[i], latest) for i in expired}
        return receipts_of(list(answers.values()))

    def draft(
        self,
        transactions: Sequence[Transaction],
        cosigners: Sequence[int],
        *,
        first_nonce: int,
        valid_for_s: float,
        chain_time_ms: int,
        part: Part | None = None,
    ) -> Batch:
        """Signs one batch, and leaves its cosigners' signatures blank.

        Its life starts at `chain_time_ms`, a certified height's time. By this machine's clock, if that were
        an hour fast, the last cosigner could keep it for an hour.
        """
        batch = Batch.sign(
            self._client.genesis,
            self._key,
            transactions,
            first_nonce=first_nonce,
            valid_until_ms=chain_time_ms + round(1000 * valid_for_s),
            cosigners=cosigners,
            part=part,
        )
        batch.check(self._client.genesis, blanks=True)
        return batch

    def cosign(self, batch: Batch) -> Batch:
        """Lends another venue's batch every right of this one. Nothing here stops a second payment."""
        batch.check(self._client.genesis, blanks=True)
        require(
            self.number in batch.cosigners, f"a draft does not ask for the signature of venue {self.number}"
        )
        return batch.with_signature(
            self.number, self._key.sign(signed_message("batch", batch.chain, batch.digest))
        )


def receipts_of(answers: Sequence[Answer]) -> list[Receipt]:
    receipts = [answer for answer in answers if isinstance(answer, Receipt)]
    if len(receipts) < len(answers):
        raise NonceTakenError(answers)
    return receipts


def lacks_room(batches: Sequence[Batch], read: NonceRead) -> bool:
    """Whether the venue's leaf has no room for any batch that could commit next.

    It goes by a proof, since a validator's word that a batch was dropped for that is worth nothing.
    """

    def fits(batch: Batch) -> bool:
        nonces, number = batch.nonces, batch.nonces.start // CYCLE_NONCES
        is_whole = nonces.start % CYCLE_NONCES == 0 and len(nonces) >= CYCLE_NONCES
        opens = batch.part is not None and not is_whole and number not in read.open
        adjoins = read.first_used(range(nonces.start - 1, nonces.stop + 1)) is not None
        return (adjoins or len(read.used) < MAX_NONCE_RUNS) and not (
            opens and len(read.open) == MAX_OPEN_CYCLES
        )

    if len(read.used) < MAX_NONCE_RUNS and len(read.open) < MAX_OPEN_CYCLES:
        return False
    unused = [batch for batch in batches if read.first_used(batch.nonces) is None]
    ready = [one for one in unused if one.after is None or read.all_used(range(one.after, one.after + 1))]
    return len(ready) > 0 and not any(map(fits, ready))


def no_room(batch: Batch, read: NonceRead) -> TooManyRunsError:
    return TooManyRunsError(
        f"too_many_runs: venue {batch.venue}'s used nonces are in {len(read.used)} of {MAX_NONCE_RUNS} runs,"
        f" and it has {len(read.open)} of {MAX_OPEN_CYCLES} cycles partly paid, so there is no room for nonce"
        f" {batch.nonces.start}. Close the ids that were skipped between two runs, or finish or withdraw a"
        " cycle, and then repeat this under the same id"
    )


def expired_too_often() -> UnansweredError:
    return UnansweredError(f"some batches expired {MAX_SIGNINGS} times: repeat them later, under the same id")
