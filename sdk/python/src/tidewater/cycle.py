"""How an id and its transactions become batches, and what a batch that took their nonces says of them.

The id `n` owns the 2^20 nonces from `n * 2^20`, and transaction `i` always has the `i`th. The cut and the
digest are part of the format, so every machine signs the same batches but for their time. A nonce commits
once, so an id is paid once. Nothing here touches the network, a file or a clock.
"""

import re
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass, replace
from typing import NamedTuple, Self

from . import wire
from .batch import CYCLE_NONCES, Batch, Part, cut, nonces_of
from .delivery import Superseded
from .errors import IdReusedError, InvalidError, require
from .receipt import Receipt
from .state import NonceRead
from .transactions import Encoded, Noop, Transaction, encode_transaction

ID_LIMIT = 1 << 44
MAX_WITHDRAWN_NONCES = 1 << 44  # By one batch, whose `spare` must be below this.
NO_CYCLE = bytes(32)  # The digest in a withdrawal of ids that are not partly paid.
NOOP = encode_transaction(Noop())


def parse_id(given: int | str) -> int:
    """An id is a number. As text it is digits, which single underscores may group."""
    number: object = given
    if isinstance(given, str) and re.fullmatch(r"[0-9]+(_[0-9]+)*", given):
        number = int(given.replace("_", "").lstrip("0")[:15] or "0")  # Any 15 digits are too many.
    if isinstance(number, bool) or not isinstance(number, int) or not 0 <= number < ID_LIMIT:
        raise InvalidError(
            f"{given!r} is no id: an id is a number below {ID_LIMIT}, such as 270104_00017 for the day's"
            ' 17th cycle; put words in "ref"'
        )
    return number


@dataclass(frozen=True)
class Cycle:
    """Transactions, cut into batches' worth. It is `ordered` only if there are several."""

    cuts: Sequence[Sequence[Encoded]]
    ordered: bool
    digest: bytes

    @classmethod
    def of(
        cls, transactions: Iterable[Transaction | Encoded], *, ordered: bool = False, cosigners: int = 0
    ) -> Self:
        # An empty cycle uses up its id too, or it would leave a gap.
        cuts = list(cut(transactions, numbered=True, cosigners=cosigners)) or [[NOOP]]
        require(sum(map(len, cuts)) <= CYCLE_NONCES, "a cycle has at most 2^20 transactions")
        ordered = bool(ordered) and len(cuts) > 1
        return cls(cuts, ordered, _digest(cuts, ordered))

    def under_each_digest(self) -> Iterator[Self]:
        """First under the digest that says nothing of order, and then under the marked one, if it has one."""
        for is_marked in [False, True][: len(self.cuts)]:
            yield replace(self, digest=_digest(self.cuts, is_marked))

    def pieces(self, number: int) -> Iterator["Piece"]:
        nonces = nonces_of(number)
        for index, transactions in enumerate(self.cuts):
            after = nonces.start - 1 if self.ordered and index > 0 else None
            first, nonces = nonces.start, nonces[len(transactions) :]
            spare = len(nonces) if index == len(self.cuts) - 1 else 0
            yield Piece(transactions, first, after, Part(self.digest, spare))


class Piece(NamedTuple):
    """All of a batch but its time and its signature."""

    transactions: Sequence[Transaction | Encoded]
    first_nonce: int
    after: int | None = None
    part: Part | None = None


def withdrawals(read: NonceRead, nonces: range) -> Iterator[Piece]:
    """What uses up all that is unused of some whole ids.

    An id that is partly used has pieces of its own, with its own digest. A piece that ran into it from
    another id would tell a different cycle that it had merely been cancelled.
    """
    for hole in read.unused(nonces):
        start = hole.start
        while start < hole.stop:
            number, whole = start // CYCLE_NONCES, (hole.stop - start) // CYCLE_NONCES * CYCLE_NONCES
            if start % CYCLE_NONCES == 0 and whole > 0:
                stop = start + min(whole, MAX_WITHDRAWN_NONCES)
            else:
                stop = min(hole.stop, nonces_of(number).stop)
            yield Piece([NOOP], start, None, Part(read.open.get(number, NO_CYCLE), stop - start - 1))
            start = stop


@dataclass(frozen=True)
class Taker:
    """A batch that has committed and used some nonces of an id, with its verified receipt."""

    batch: Batch
    receipt: Receipt

    @property
    def is_withdrawal(self) -> bool:
        batch = self.batch
        is_noop = not batch.cosigners and batch.content == wire.listed([NOOP])
        return is_noop and not (batch.part and batch.part.cycle == _digest([[NOOP]], False))

    def answer_for_part(self, ours: Batch) -> Receipt | Superseded:
        """Another signing of this very batch of a cycle counts as this one. A cancellation does not."""
        theirs = self.batch
        assert ours.part
        if theirs.cosigners or (theirs.part and theirs.part.cycle not in (ours.part.cycle, NO_CYCLE)):
            raise reused(ours.nonces.start // CYCLE_NONCES)
        is_twin = (theirs.nonces, theirs.content) == (ours.nonces, ours.content)
        # A withdrawal of a whole id differs from an empty cycle only in its digest.
        is_cancelled = theirs.part and theirs.part.cycle == NO_CYCLE
        return self.receipt if is_twin and not is_cancelled else Superseded(self.receipt)

    def answer_for_trade(self, number: int, content: bytes | None) -> Receipt | Superseded:
        """A drafter chooses its part, its nonces and the other signers, so only the `content` counts."""
        theirs, ours = self.batch, nonces_of(number)
        if theirs.cosigners and content in (theirs.content, None):
            return self.receipt
        if self.is_withdrawal and theirs.nonces.start <= ours.start and ours.stop <= theirs.nonces.stop:
            return Superseded(self.receipt)
        raise reused(number)


def reused(number: int) -> IdReusedError:
    return IdReusedError(
        f"something else has committed under the id {number}, wholly or in part, and it may be the same"
        " payments in another order. Look it up before you pay any of this again"
    )


def _digest(cuts: Sequence[Sequence[Encoded]], ordered: bool) -> bytes:
    return wire.digest("cycle", bytes([ordered]) + wire.listed(map(wire.listed, cuts)))
