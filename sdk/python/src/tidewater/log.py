"""Whole heights of the log. A record proves that it is complete, so nothing can be left off a statement."""

from collections.abc import Iterator
from dataclasses import dataclass, field
from itertools import starmap
from typing import Literal

from . import _native
from .batch import Batch
from .receipt import Result
from .state import Header

Cause = Literal["settle", "draw", "sweep", "listing", "issue", "redeem"]


# A statement has millions, and a frozen one is slower to make.
@dataclass(slots=True, unsafe_hash=True)
class Movement:
    """A change to one balance, by the transaction at `position`, which `venue` signed with `nonce`.

    A private chain shows the nonce only to those who signed, and otherwise it is None.
    """

    account: int
    delta: int
    cause: Cause
    position: int
    venue: int
    nonce: int | None
    ref: str | None = None
    nth: int = field(default=0, compare=False)  # Of its transaction's movements on this account, from 0.

    @property
    def movement_id(self) -> str:
        """What names it for ever, here, in a gateway's events and in anyone's books."""
        return f"p{self.position}-a{self.account}-{self.nth}"


@dataclass(frozen=True)
class Record:
    """Every batch that committed at one height, in order."""

    header: Header
    committed: tuple[tuple[Batch, Result], ...]
    encoded: bytes = field(repr=False, compare=False)

    @staticmethod
    def verify(genesis: _native.Genesis, encoded: bytes, *, before: Header | None = None) -> "Record":
        """Verifies a saved record offline.

        An epoch that has ended may have forked, so signatures are not enough. Unless `before` is the anchored
        header of the next height, or the genesis's `epochs` prove this one, `header.anchored` is false. If a
        hand-over gave heights up or a validator has left, it fails as `unanchored` instead. So verify such
        records downwards, from the epoch's last.
        """
        return _native.verify_record(genesis, encoded, (before.previous, before.anchored) if before else None)

    def movements(self) -> Iterator[Movement]:
        return starmap(Movement, _native.record_movements(self.encoded))
