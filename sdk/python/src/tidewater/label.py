"""What a venue writes in its batches' labels, so that its journal can be rebuilt from the log.

Every venue can read the log, and ids such as "monday" are easy to guess. So a label is encrypted under
a key that is derived from the venue's own. The format is in docs/journal-format.md.
"""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import Self

from nacl.exceptions import CryptoError
from nacl.secret import Aead

from . import wire
from .batch import Batch
from .signatures import Key
from .transactions import Encoded, Transaction, encode_all

ID_BLOCK_BYTES = 32


@dataclass(frozen=True)
class Outline:
    """A cycle's nonces and a digest of its content, which stay the same when a batch is signed again."""

    venue: int  # The venue whose nonces it uses.
    nonces: range
    content: bytes

    @classmethod
    def new(
        cls,
        venue: int,
        first_nonce: int,
        transactions: Sequence[Transaction] | Encoded,
        *,
        chained: bool = False,
        cosigners: Sequence[int] = (),
    ) -> Self:
        """A cycle is `chained` if any of its batches has an `after`."""
        content = bytes([chained]) + wire.listed(wire.unsigned(one, 16) for one in cosigners)
        content += wire.listed(encode_all(transactions))
        return cls(venue, range(first_nonce, first_nonce + len(transactions)), wire.digest("cycle", content))

    @classmethod
    def of(cls, batches: Sequence[Batch]) -> Self:
        first, chained = batches[0], any(batch.after is not None for batch in batches)
        transactions = Encoded(one for batch in batches for one in batch.encoded_transactions)
        return cls.new(
            first.venue, first.nonces.start, transactions, chained=chained, cosigners=first.cosigners
        )

    @classmethod
    def read(cls, reader: wire.Reader) -> Self:
        venue, first_nonce, count = reader.unsigned(16), reader.unsigned(), reader.unsigned()
        return cls(venue, range(first_nonce, first_nonce + count), reader.digest())

    def encode(self) -> bytes:
        return b"".join(map(wire.unsigned, [self.venue, self.nonces.start, len(self.nonces)])) + self.content


@dataclass(frozen=True)
class Caption:
    """What a label says. A batch's own nonces say which part of the outline it is."""

    cycle_id: str
    outline: Outline
    # Set if the batch is no part of the cycle, but a note that it was signed until this time.
    noted_until_ms: int | None = None


class LabelKey:
    """Makes and reads the labels of one venue's key on one chain."""

    def __init__(self, key: Key, chain: bytes) -> None:
        self._key = key
        self._cipher = Aead(key.derive("label-key", chain))

    def seal(self, caption: Caption) -> bytes:
        """The IV is a keyed hash of the text, since a counter would be rolled back with the journal."""
        cycle_id = caption.cycle_id.encode()
        text = bytes([len(cycle_id)]) + cycle_id
        text += bytes(-len(text) % ID_BLOCK_BYTES)
        text += caption.outline.encode() + wire.optional(caption.noted_until_ms)
        return bytes(self._cipher.encrypt(text, nonce=self._key.derive("label-iv", text)[: Aead.NONCE_SIZE]))

    def open(self, label: bytes) -> Caption | None:
        """None if the label was not sealed with this key."""
        try:
            reader = wire.Reader(self._cipher.decrypt(label))
            cycle_id = reader.take(reader.tag()).decode()
            reader.take(-reader.offset % ID_BLOCK_BYTES)
            caption = Caption(cycle_id, Outline.read(reader), reader.optional())
            reader.finish()
        except (CryptoError, ValueError):
            return None
        return caption if cycle_id else None


def overlap(one: range, other: range) -> bool:
    return one.start < other.stop and other.start < one.stop
