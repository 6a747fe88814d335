"""A venue's memory: for each id that it has ever used, the batches that it signed and their answers.

The format is that of docs/venues.md, which `tidewater submit` shares. An entry counts once the head
covers it, and the head is rewritten only after the entry is synced. So a crash can tear only what
nobody has acted on, and any other flaw is damage: an error, and never a shorter history.
"""

import fcntl
import os
import struct
import tempfile
import zlib
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from enum import IntEnum
from pathlib import Path

from . import wire
from .batch import Batch, identify, read_terms
from .errors import InvalidError, JournalError

MAGIC = b"tidewater journal\n"
VERSION = 1
HEAD = struct.Struct("<18sH32sHQ")  # The magic, the version, the chain, the venue, the length.
HEAD_BYTES = HEAD.size + 4  # With its checksum.
PREFIX = struct.Struct("<II")  # An entry's length and its checksum.
AFTER_DAMAGE = "restore a copy, or see from a statement which cycles were paid before you start a new one"


class Event(IntEnum):
    BEGUN = 0
    RENEWED = 1
    ANSWERED = 2


@dataclass(frozen=True)
class Entry:
    """What happened to a cycle. The items are encoded batches, or encoded answers."""

    cycle_id: str
    event: Event
    items: Sequence[bytes]
    next_nonce: int = 0

    def encode(self) -> bytes:
        start = wire.sized(self.cycle_id.encode()) + bytes([self.event])
        next_nonce = wire.unsigned(self.next_nonce) if self.event == Event.BEGUN else b""
        return start + next_nonce + wire.listed(map(wire.sized, self.items))

    @staticmethod
    def decode(encoded: bytes) -> "Entry":
        reader = wire.Reader(encoded)
        cycle_id, event = reader.sized().decode(), Event(reader.tag())
        next_nonce = reader.unsigned() if event == Event.BEGUN else 0
        items = reader.listed(reader.sized)
        reader.finish()
        return Entry(cycle_id, event, items, next_nonce)


@dataclass(frozen=True)
class Recorded:
    """A cycle's batches, each as last signed, and their encoded answers if it is finished."""

    batches: list[Batch]
    answers: Sequence[bytes] | None = None
    replaced_until_ms: int = -1  # The latest time until which a batch that has been replaced was valid.

    @property
    def is_cosigned(self) -> bool:
        """Whether it was drafted or co-signed here, and so is one batch that is never signed alone."""
        return any(batch.cosigners for batch in self.batches)


class Journal:
    """Locked against every other opener. For one thread at a time."""

    def __init__(self, path: Path, chain: bytes, venue: int) -> None:
        self.path = path
        self.next_nonce = 0
        self._owner = chain, venue
        self._offsets: dict[str, list[int]] = {}
        self._finished: set[str] = set()
        # The id under which each batch of another venue was co-signed, by digest.
        self.cosigned: dict[bytes, str] = {}
        self._cosigned_ids: set[str] = set()
        self._length = HEAD_BYTES  # Where the last entry that counts ends.
        self._broken = False
        with self._io():
            if not path.exists():
                self._create()
            self._file = path.open("r+b", buffering=0)
            try:
                self._load()
            except BaseException:
                self.close()
                raise

    def close(self) -> None:
        self._file.close()

    def unfinished(self) -> list[str]:
        return [cycle_id for cycle_id in self._offsets if cycle_id not in self._finished]

    def cycle(self, cycle_id: str) -> Recorded | None:
        if cycle_id not in self._offsets:
            return None
        batches: dict[range, Batch] = {}
        answers, replaced_until_ms = None, -1
        for offset in self._offsets[cycle_id]:
            with self._io():
                entry, _ = self._read(offset)
            if entry.event == Event.ANSWERED:
                if len(entry.items) != len(batches):
                    raise self._damaged(offset)
                answers = entry.items
                continue
            try:
                signed = {batch.nonces: batch for batch in map(Batch.decode, entry.items)}
            except InvalidError:
                raise self._damaged(offset) from None
            if entry.event == Event.RENEWED and not signed.keys() <= batches.keys():
                raise self._damaged(offset)
            replaced = (batches[nonces].valid_until_ms for nonces in signed if nonces in batches)
            replaced_until_ms = max([replaced_until_ms, *replaced])
            batches.update(signed)
            answers = None
        return Recorded(list(batches.values()), answers, replaced_until_ms)

    def append(self, entry: Entry) -> None:
        """Returns only when the entry would survive a loss of power."""
        if self._broken:
            raise self._error("bad_journal", "an earlier write failed; open it again")
        assert self._allows(entry), f"cycle {entry.cycle_id!r} is out of turn"
        encoded, offset = entry.encode(), self._length
        length = offset + PREFIX.size + len(encoded)
        self._broken = True
        with self._io():
            # With one sync for both, a loss of power could keep the head and lose the entry, and an
            # honest crash would read as damage.
            self._write(offset, PREFIX.pack(len(encoded), zlib.crc32(encoded)) + encoded)
            self._write(0, self._head(length))
        self._length, self._broken = length, False
        self._index(entry, offset)

    def _create(self) -> None:
        """The file gets its name only when it has its head, so an empty file is never a new journal."""
        with tempfile.NamedTemporaryFile(dir=self.path.parent, prefix=".tmp") as draft:
            draft.write(self._head(HEAD_BYTES))
            draft.flush()
            os.fsync(draft)
            with suppress(FileExistsError):
                os.link(draft.name, self.path)

    def _load(self) -> None:
        try:
            fcntl.flock(self._file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            problem = "another program has it open; try again when that has finished"
            raise self._error("journal_busy", problem) from None
        self._length = self._read_head()
        offset = HEAD_BYTES
        while offset < self._length:
            entry, end = self._read(offset)
            if not self._allows(entry):
                raise self._damaged(offset)
            self._index(entry, offset)
            offset = end
        # The last writer may have died, or seen its sync fail, with the head or the file's name only
        # in memory. We are about to act on both.
        self._write(0, self._head(self._length))
        folder = os.open(self.path.parent, os.O_RDONLY)
        try:
            os.fsync(folder)
        finally:
            os.close(folder)

    def _read_head(self) -> int:
        """Checks the head, and returns the length that it states."""
        head, found = os.pread(self._file.fileno(), HEAD_BYTES, 0), os.fstat(self._file.fileno()).st_size
        if len(head) < HEAD_BYTES or not head.startswith(MAGIC):
            problem = f"it is not a journal, or its start is damaged; if it was one, {AFTER_DAMAGE}"
            raise self._error("damaged_journal", problem)
        _, version, chain, venue, length = HEAD.unpack_from(head)
        # Before the checksum, which another version may keep elsewhere.
        if version != VERSION:
            problem = f"its format is version {version}, and this program reads version {VERSION}"
            raise self._error("journal_version", problem)
        if head != _checksummed(head[: HEAD.size]) or length < HEAD_BYTES:
            raise self._damaged(0)
        if (chain, venue) != self._owner:
            problem = f"it belongs to venue {venue} of chain {chain.hex()}; check the key and the genesis"
            raise self._error("foreign_journal", problem)
        if found < length:
            problem = f"it is damaged: it has {found} bytes, and had at least {length}; {AFTER_DAMAGE}"
            raise self._error("damaged_journal", problem)
        return int(length)

    def _read(self, offset: int) -> tuple[Entry, int]:
        """The entry at `offset`, and where it ends."""
        with suppress(ValueError, struct.error):
            count, checksum = PREFIX.unpack(os.pread(self._file.fileno(), PREFIX.size, offset))
            if (end := offset + PREFIX.size + count) <= self._length:
                encoded = os.pread(self._file.fileno(), count, offset + PREFIX.size)
                if zlib.crc32(encoded) == checksum:
                    return Entry.decode(encoded), end
        raise self._damaged(offset)

    def _write(self, offset: int, data: bytes) -> None:
        while data:
            written = os.pwrite(self._file.fileno(), data, offset)
            offset, data = offset + written, data[written:]
        os.fsync(self._file)

    def _head(self, length: int) -> bytes:
        return _checksummed(HEAD.pack(MAGIC, VERSION, *self._owner, length))

    def _allows(self, entry: Entry) -> bool:
        """A cycle is begun once, renewed any number of times, and answered once.

        Only another venue's batch is renewed after its answer: that was `expired`, and it was drafted again.
        """
        if entry.event == Event.RENEWED and entry.cycle_id in self._cosigned_ids:
            return True
        if entry.event == Event.BEGUN:
            return entry.cycle_id not in self._offsets and entry.next_nonce >= self.next_nonce
        return entry.cycle_id in self._offsets and entry.cycle_id not in self._finished

    def _index(self, entry: Entry, offset: int) -> None:
        self._offsets.setdefault(entry.cycle_id, []).append(offset)
        self.next_nonce = max(self.next_nonce, entry.next_nonce)
        if entry.event == Event.ANSWERED:
            self._finished.add(entry.cycle_id)
            return
        self._finished.discard(entry.cycle_id)
        with suppress(InvalidError):  # A batch that makes no sense is refused when its cycle is read.
            if len(entry.items) == 1 and read_terms(wire.Reader(entry.items[0]))[1] != self._owner[1]:
                self.cosigned[identify(entry.items[0])[0]] = entry.cycle_id
                self._cosigned_ids.add(entry.cycle_id)

    @contextmanager
    def _io(self) -> Iterator[None]:
        try:
            yield
        except OSError as error:
            raise self._error("bad_journal", str(error)) from error

    def _damaged(self, offset: int) -> JournalError:
        return self._error("damaged_journal", f"it is damaged in the entry at byte {offset}; {AFTER_DAMAGE}")

    def _error(self, code: str, problem: str) -> JournalError:
        return JournalError(code, f"the journal {self.path} cannot be used: {problem}")


def _checksummed(head: bytes) -> bytes:
    return head + zlib.crc32(head).to_bytes(4, "little")
