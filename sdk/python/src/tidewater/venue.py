"""A venue's side of settling: it signs, and signs again only what is proved to have expired."""

import time
from collections.abc import Callable, Iterable, Sequence

from .batch import Batch, cut, venue_of
from .client import Client
from .delivery import Answer, Expired, Superseded
from .errors import NonceTakenError, UnansweredError, require
from .receipt import Receipt
from .signatures import Key
from .transactions import Transaction

MAX_SIGNINGS = 5


class Venue:
    """The holder of a venue's key. A batch that it signs is valid for `lifetime_s`."""

    def __init__(self, client: Client, key: Key, *, lifetime_s: float = 20) -> None:
        self.number = venue_of(client.genesis, key)
        self._client = client
        self._key = key
        self._lifetime_ms = round(1000 * lifetime_s)

    async def next_nonce(self) -> int:
        """One past the highest used nonce. It knows nothing of batches on their way, so ask only once."""
        used = (await self._client.nonces(self.number)).used
        return used[-1].stop if used else 0

    def sign(
        self, transactions: Iterable[Transaction], *, first_nonce: int, ordered: bool = False
    ) -> list[Batch]:
        """Cuts a cycle into batches, which may commit in any order unless they are `ordered`."""
        batches: list[Batch] = []
        for part in cut(transactions):
            after = first_nonce - 1 if ordered and batches else None
            batches.append(self._sign(part, first_nonce, after))
            first_nonce += len(part)
        return batches

    async def settle(
        self, batches: Sequence[Batch], *, save: Callable[[Batch], object] = lambda _: None
    ) -> list[Receipt]:
        """A receipt for each batch. Look at its outcomes: a transaction can commit and fail.

        `save` is given each batch before it is first sent, and any that replaces it after a proof of
        expiry. Keep the latest for each first nonce on disk, and settle those after a crash.
        """
        require(all(batch.venue == self.number for batch in batches), "a batch is another venue's")
        answers: dict[int, Answer] = {}
        unsent = dict(enumerate(batches))
        for _ in range(MAX_SIGNINGS):
            for batch in unsent.values():
                save(batch)
            answers.update(zip(unsent, await self._client.submit(list(unsent.values())), strict=True))
            if any(isinstance(answer, Superseded) for answer in answers.values()):
                raise NonceTakenError(list(answers.values()))
            unsent = {
                index: self._sign(
                    old.transactions, old.nonces.start, old.after, answer.proof.header.timestamp_ms
                )
                for index, old in unsent.items()
                if isinstance(answer := answers[index], Expired)
            }
            if not unsent:
                return [answer for answer in answers.values() if isinstance(answer, Receipt)]
        raise UnansweredError(f"some batches expired {MAX_SIGNINGS} times: settle the saved ones again later")

    def _sign(
        self, transactions: Sequence[Transaction], first_nonce: int, after: int | None, chain_time_ms: int = 0
    ) -> Batch:
        # With a slow clock and no regard for the chain's, every replacement would expire in its turn.
        now_ms = max(time.time_ns() // 1_000_000, chain_time_ms)
        return Batch.sign(
            self._client.genesis,
            self._key,
            transactions,
            first_nonce=first_nonce,
            valid_until_ms=now_ms + self._lifetime_ms,
            after=after,
        )
