"""Signs cycles, and signs again only what is proved to have expired. It remembers nothing."""

from collections.abc import Callable, Iterable, Sequence
from itertools import takewhile

from . import _native
from .batch import Batch, Part
from .client import Client
from .errors import InvalidError, UnansweredError
from .receipt import Answer, Expired, Receipt, Superseded, receipts_of
from .transactions import Given, gathered

MAX_SIGNINGS = 5


class Sender:
    """A venue's key with no journal, for one who keeps nonces and batches in a database of their own.

    Nothing here stops a cycle from being signed under new nonces and paid twice. `Venue` does, so never
    use both with one key. A batch that it signs is valid for `lifetime_s`.
    """

    def __init__(self, client: Client, key: _native.Key, *, lifetime_s: float = 20) -> None:
        self._native = _native.Sender(client._native, key, lifetime_s)
        self._client, self._key = client, key
        self.number = self._native.number()

    async def next_nonce(self) -> int:
        """One past the highest used nonce. It knows nothing of batches on their way, so ask only once."""
        used = (await self._client.latest_nonces(self.number)).used
        return used[-1].stop if used else 0

    def sign(self, transactions: Iterable[Given], *, first_nonce: int, ordered: bool = True) -> list[Batch]:
        """Cuts a cycle into batches, which may commit in any order if they are not `ordered`."""
        return self._native.sign(gathered(transactions), first_nonce, bool(ordered))

    async def settle(
        self, batches: Sequence[Batch], *, save: Callable[[Batch], object] = lambda _: None
    ) -> list[Receipt]:
        """A receipt for each batch. Look at its outcomes: a transaction can commit and fail.

        `save` is given each batch before it is first sent, and any that replaces it after a proof of
        expiry. Keep the latest for each first nonce on disk, and settle those after a crash.
        """
        if any(batch.venue != self.number or batch.cosigners for batch in batches):
            raise InvalidError("a batch is another venue's, or is co-signed, so it cannot be signed again")
        answers: dict[int, Answer] = {}
        unsent = dict(enumerate(batches))
        chained = any(batch.after is not None for batch in batches)
        for _ in range(MAX_SIGNINGS):
            for batch in unsent.values():
                save(batch)
            answers.update(zip(unsent, await self._client.submit(list(unsent.values())), strict=True))
            # A batch that is chained after one which will never commit is not worth signing again.
            hopeful = takewhile(lambda i: not (chained and isinstance(answers[i], Superseded)), answers)
            expired = [index for index in hopeful if isinstance(answers[index], Expired)]
            if not expired:
                return receipts_of(list(answers.values()))
            latest = await self._client.latest_nonces(self.number)  # A liar's proof may be hours old.
            renewed = self._native.renew([unsent[index] for index in expired], latest.encoded)
            unsent = dict(zip(expired, renewed, strict=True))
        raise UnansweredError(f"some batches expired {MAX_SIGNINGS} times: repeat them later", "unanswered")

    def draft(
        self,
        transactions: Iterable[Given],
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
        return self._native.cosign(batch)
