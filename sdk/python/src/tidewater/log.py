"""Whole heights of the log. A record proves that it is complete, so nothing can be left off a statement."""

from collections.abc import Iterator
from copy import copy
from dataclasses import dataclass
from typing import Literal, Self

from . import wire
from .batch import Batch
from .errors import InvalidError, require
from .genesis import Genesis
from .header import Header, read_certified
from .receipt import Ok, Outcome, Result, Swept, read_result
from .transactions import Settle, Sweep, Transaction

Cause = Literal["settle", "draw", "sweep"]

# A false record may cost no more to refute than a true one can cost to verify.
SIGNATURE_WEIGHT = 512  # What a batch weighs for each signature, beside its bytes.
MAX_GROWTH = 5  # How many times longer its results can make a record.


@dataclass(frozen=True)
class Movement:
    """A change to one balance, by the transaction at `position`, which `venue` signed with `nonce`."""

    account: int
    delta: int
    cause: Cause
    position: int
    venue: int
    nonce: int
    ref: str | None = None


@dataclass(frozen=True)
class Record:
    """Every batch that committed at one height, in order."""

    header: Header
    committed: tuple[tuple[Batch, Result], ...]

    @classmethod
    def verify(cls, genesis: Genesis, encoded: bytes, lazily: bool = False) -> Self:
        """`lazily` is for what a validator sends, and bounds the work that it can cause.

        It leaves the transactions unread until they are wanted, since the header vouches for them.
        And it gives up on a record that is larger than any height can be.
        """
        reader = wire.Reader(encoded)
        header = read_certified(reader, genesis)
        require(wire.digest("resume", reader.sized()) == header.resume, "a record has a false resume point")

        batches, weight = list[Batch](), 0
        for _ in range(reader.unsigned()):
            batches.append(batch := Batch.from_terms(reader.sized()))
            weight += len(batch.encoded) + SIGNATURE_WEIGHT * (1 + len(batch.cosigners))
            require(not lazily or weight <= genesis.height_weight, "a record weighs more than a height can")
        order = b"".join(batch.digest + b"".join(batch.signatures.values()) for batch in batches)
        require(wire.digest("order", order) == header.order, "a record's batches are not its header's")

        require(not lazily or len(encoded) <= MAX_GROWTH * reader.offset, "a record's results are too long")
        _check_results(copy(reader), header, len(batches), lazily)
        results = reader.listed(lambda: read_result(reader))
        reader.finish()

        if not lazily:
            _ = [batch.transactions for batch in batches]  # Reading them checks them.
        later_batches = iter(batches)
        return cls(header, tuple((_batch_of(result, later_batches), result) for result, _ in results))

    def movements(self) -> Iterator[Movement]:
        for batch, result in self.committed:
            for i, (transaction, outcome) in enumerate(zip(batch.transactions, result.outcomes, strict=True)):
                position, nonce = result.first_position + i, batch.nonces[i]
                for account, delta, cause in _changes(transaction, outcome):
                    yield Movement(account, delta, cause, position, batch.venue, nonce, transaction.ref)


def _check_results(reader: wire.Reader, header: Header, batches: int, lazily: bool) -> None:
    """False ones are cheap to refute: it reads no draws, and `lazily` no more outcomes than are true."""
    require((count := reader.unsigned()) <= batches, "a list is too long")
    leaves, outcomes = list[bytes](), 0
    for _ in range(count):
        result, leaf = read_result(reader, skim=True)
        leaves.append(leaf)
        outcomes += len(result.outcomes)
        require(not lazily or outcomes <= header.transactions, "a record has too many outcomes")
    require(_root(leaves) == header.results, "a record has false results")


def _batch_of(result: Result, later_batches: Iterator[Batch]) -> Batch:
    batch = next((batch for batch in later_batches if batch.digest == result.batch), None)
    stated = result.venue, result.nonces, len(result.outcomes), dict(result.numbers)
    if batch is None or (batch.venue, batch.nonces, batch.count, batch.numbers) != stated:
        raise InvalidError("a record has a result of none of its batches")
    return batch


def _changes(transaction: Transaction, outcome: Outcome) -> Iterator[tuple[int, int, Cause]]:
    match transaction, outcome:
        case Settle(postings), Ok(draws):
            for account, delta in postings.items():
                yield account, delta, "settle"
            for draw in draws:
                yield draw.funder, -draw.amount, "draw"
                yield draw.account, draw.amount, "draw"
        case Sweep(source, to), Swept(amount) if amount > 0:
            yield source, -amount, "sweep"
            yield to, amount, "sweep"


def _root(level: list[bytes]) -> bytes:
    while len(level) > 1:
        pairs = [wire.digest("merkle-node", level[i] + level[i + 1]) for i in range(0, len(level) - 1, 2)]
        level = pairs + level[2 * len(pairs) :]
    return level[0] if level else bytes(32)
