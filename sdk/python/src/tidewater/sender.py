"""Signs cycles and sends them. It remembers nothing."""

from collections.abc import Callable, Iterable, Sequence

from . import _native
from .batch import Batch, Part
from .client import Client
from .errors import InvalidError
from .receipt import Receipt, receipts_of
from .transactions import Given, gathered


class Sender:
    """A venue's key with no journal, for one who keeps nonces and batches in a database of their own.

    Nothing here stops a cycle from being signed under new nonces and paid twice. `Venue` does, so never
    use both with one key. A batch stays payable until one of its nonces is used. With `lifetime_s` it has
    a deadline, counted from this machine's clock and from the last setback that the client has seen.
    """

    def __init__(self, client: Client, key: _native.Key, *, lifetime_s: float | None = None) -> None:
        self._native = _native.Sender(client._native, key, lifetime_s, False, None)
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

        `save` is given each batch before it is sent. Keep those on disk, and settle them after a crash.
        If one has expired, this raises `ExpiredError`: `renew` it, and settle that.
        """
        if any(batch.venue != self.number or batch.cosigners for batch in batches):
            raise InvalidError("a batch is another venue's, or is co-signed: give it to `Client.submit`")
        for batch in batches:
            save(batch)
        return receipts_of(await self._client.submit(batches))

    def renew(self, expired: Batch) -> Batch:
        """The same batch as `sign` would give now. Its nonces stay, so at most one of the two commits."""
        return self._native.renew(expired)

    def draft(
        self,
        transactions: Iterable[Given],
        cosigners: Sequence[int],
        *,
        first_nonce: int,
        valid_for_s: float,
        chain_time_ms: int,
        setbacks: int = 0,
        part: Part | None = None,
    ) -> Batch:
        """Signs one batch, and leaves its cosigners' signatures blank.

        Its life starts at `chain_time_ms` and `setbacks`, a certified height's. By this machine's clock, if
        that were an hour fast, the last cosigner could keep it for an hour.
        """
        batch = Batch.sign(
            self._client.genesis,
            self._key,
            transactions,
            first_nonce=first_nonce,
            valid_until_ms=chain_time_ms + round(1000 * valid_for_s),
            setbacks=setbacks,
            cosigners=cosigners,
            part=part,
        )
        batch.check(self._client.genesis, blanks=True)
        return batch

    def cosign(self, batch: Batch) -> Batch:
        """Lends another venue's batch every right of this one. Nothing here stops a second payment."""
        return self._native.cosign(batch)
