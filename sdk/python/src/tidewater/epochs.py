"""The hand-overs from the genesis on, by which any header is checked against its own epoch's committee.

An `Epochs` holds only hand-overs that it has verified, with no gap. Each has a quorum of the outgoing
committee *and* a threshold of the council, so retired validators' keys alone never invent a committee.
"""

import os
import tempfile
from bisect import bisect_left
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import Self

from . import wire
from .charter import Charter, Decree
from .errors import InvalidError, UnknownEpochError, UntrustedError, require
from .genesis import Genesis
from .header import Certified, Header

MAGIC = b"tidewater epochs 1\n"
MAX_HAND_OVERS = 8  # In one page, or among the replies of one response.


@dataclass(frozen=True)
class HandOver:
    """The last header of an epoch, and the decree that gives the next its charter."""

    certified: Certified
    decree: Decree
    encoded: bytes = field(repr=False)

    @classmethod
    def read(cls, reader: wire.Reader) -> Self:
        """This verifies nothing. `Epochs.push` does."""
        start, certified, decree = reader.offset, Certified.read(reader), Decree.read(reader)
        return cls(certified, decree, reader.since(start))

    @classmethod
    def decode(cls, encoded: bytes) -> Self:
        hand_over = cls.read(reader := wire.Reader(encoded))
        reader.finish()
        return hand_over

    @property
    def header(self) -> Header:
        return self.certified.header


class Epochs:
    """Every epoch of one chain, as far as it is known. It can stand wherever a proof wants a `Genesis`."""

    def __init__(self, genesis: Genesis) -> None:
        self.genesis = genesis
        self.chain = genesis.chain
        self.charters = [genesis.latest]
        self.hand_overs: list[HandOver] = []  # The one at each index ends that epoch.
        self.listeners: list[Callable[[], None]] = []  # Each is called after each new hand-over.

    @classmethod
    def of(cls, known: "Genesis | Epochs", more: Iterable[HandOver] = ()) -> "Epochs":
        """A copy of what is known, with `more` verified and added."""
        if isinstance(known, Genesis):
            epochs = cls(known)
        else:
            epochs = cls(known.genesis)
            epochs.hand_overs = list(known.hand_overs)
            epochs.charters = known.charters[: len(epochs.hand_overs) + 1]
        epochs.extend(more)
        return epochs

    @classmethod
    def load(cls, genesis: Genesis, path: str | os.PathLike[str], *, trust: bytes | None = None) -> "Epochs":
        """Verifies a file that `save` or `--epochs` wrote. One that is missing has no hand-overs."""
        epochs = cls.of(genesis, _read_file(Path(path)))
        if trust is not None and not epochs.includes(trust):
            raise UntrustedError
        return epochs

    def save(self, path: str | os.PathLike[str]) -> None:
        """Replaces the file, all at once, unless it has as many hand-overs already."""
        if (path := Path(path)).exists() and len(_read_file(path)) >= len(self.hand_overs):
            return
        with tempfile.TemporaryDirectory(dir=path.parent, prefix=".tmp") as folder:
            with (fresh := Path(folder, "epochs")).open("wb") as file:
                file.write(self.encode())
                file.flush()
                os.fsync(file)
            fresh.replace(path)

    def encode(self) -> bytes:
        return MAGIC + wire.listed(one.encoded for one in self.hand_overs)

    @property
    def latest(self) -> Charter:
        return self.charters[-1]

    @property
    def digest(self) -> bytes:
        """That of the latest hand-over, or the chain id: what another member can be told to trust."""
        return self.hand_overs[-1].header.digest if self.hand_overs else self.chain

    @property
    def last_height(self) -> int:
        """That of the latest hand-over, behind which no read of the state may go."""
        return self.hand_overs[-1].header.height if self.hand_overs else 0

    def includes(self, digest: bytes) -> bool:
        return digest == self.chain or any(one.header.digest == digest for one in self.hand_overs)

    def end_of(self, epoch: int) -> Header | None:
        """The last header of an epoch, if that is known to have ended."""
        return self.hand_overs[epoch].header if 0 <= epoch < len(self.hand_overs) else None

    def epoch_at(self, height: int) -> int:
        return bisect_left(self.hand_overs, height, key=lambda one: one.header.height)

    def former_keys(self, venue: int) -> set[bytes]:
        """Those that a venue had in earlier epochs, and has no longer."""
        keys = {key for charter in self.charters if (key := charter.venue_key(venue))}
        return keys - {self.latest.venue_key(venue)}

    def extend(self, hand_overs: Iterable[HandOver]) -> None:
        for hand_over in hand_overs:
            self.push(hand_over)

    def push(self, hand_over: HandOver) -> bool:
        """Verifies a hand-over, and says whether it is new. A false one changes nothing."""
        header, decree = hand_over.header, hand_over.decree
        if (known := self.end_of(header.epoch)) == header:
            return False
        charter, before = self._charter_from(header), self.end_of(header.epoch - 1)
        require(header.decree == decree.digest, "a hand-over's decree is not the one that its header names")
        link = self.chain, before.digest if before else self.chain
        require((decree.chain, decree.hand_over) == link, "a hand-over does not follow the one before")
        require(decree.is_approved_by(charter), "a hand-over is not signed by enough of the council")
        hand_over.certified.verify_by(self.chain, charter)
        require(
            known is None,
            f"epoch {header.epoch} has two different hand-overs, so its keys have leaked; ask a member whom"
            " you trust for the digest of the latest",
        )
        self.charters.append(charter.after(decree))
        self.hand_overs.append(hand_over)
        for listener in self.listeners:
            listener()
        return True

    def charter_of(self, header: Header) -> Charter:
        """That of the epoch which a header names. It refuses one that does not lie inside that epoch."""
        charter, last = self._charter_from(header), self.end_of(header.epoch)
        is_inside = last is None or header == last or (header.decree is None and _precedes(header, last))
        require(is_inside, f"a header lies beyond the end of epoch {header.epoch}, which it names")
        return charter

    def _charter_from(self, header: Header) -> Charter:
        if header.epoch >= len(self.charters):
            raise UnknownEpochError(header.epoch)
        before = self.end_of(header.epoch - 1)
        require(before is None or _precedes(before, header), "a header lies before the epoch that it names")
        return self.charters[header.epoch]


def read_carried(reader: wire.Reader) -> Sequence[HandOver]:
    """The hand-overs that come next, if a file of them does."""
    return reader.listed(lambda: HandOver.read(reader)) if reader.skip(MAGIC) else ()


def _read_file(path: Path) -> Sequence[HandOver]:
    try:
        reader = wire.Reader(path.read_bytes())
        hand_overs = read_carried(reader)
        reader.finish()
    except FileNotFoundError:
        return ()
    except (InvalidError, OSError) as error:
        raise InvalidError(f"the file of hand-overs {path} cannot be used: {error}") from error
    return hand_overs


def _precedes(earlier: Header, later: Header) -> bool:
    """Whether one chain of headers could hold `earlier` and then `later`."""
    return (
        earlier.height < later.height
        and earlier.timestamp_ms <= later.timestamp_ms
        and min(earlier.first_position + earlier.transactions, (1 << 64) - 1) <= later.first_position
        and (later.height != earlier.height + 1 or later.previous == earlier.digest)
    )
