"""The encoding and the hash of docs/formats.md. A value has one encoding, and any other is refused."""

from collections.abc import Callable, Iterable
from typing import TypeVar

from blake3 import blake3

from .errors import InvalidError, require

T = TypeVar("T")

_ENDS = b"\1" * 0x80 + b"\0" * 0x80  # Whether each byte ends an integer.


def digest(name: str, data: bytes) -> bytes:
    return blake3(data, key=f"tidewater/{name}".encode().ljust(32, b"\0")).digest()


def unsigned(value: int, bits: int = 64) -> bytes:
    if not isinstance(value, int) or not 0 <= value < 1 << bits:
        raise InvalidError(f"{value!r} is not an unsigned integer of {bits} bits")
    encoded = bytearray()
    while value >= 0x80:
        encoded.append(value & 0x7F | 0x80)
        value >>= 7
    encoded.append(value)
    return bytes(encoded)


def signed(value: int) -> bytes:
    if not isinstance(value, int) or not -(1 << 63) <= value < 1 << 63:
        raise InvalidError(f"{value!r} is not an integer of 64 bits: give amounts in the smallest unit")
    return unsigned(value << 1 ^ value >> 63)


def optional(value: int | None, bits: int = 64) -> bytes:
    return b"\0" if value is None else b"\1" + unsigned(value, bits)


def sized(data: bytes) -> bytes:
    return unsigned(len(data)) + data


def listed(items: Iterable[bytes]) -> bytes:
    encoded = list(items)
    return unsigned(len(encoded)) + b"".join(encoded)


class Reader:
    """Takes values from the front of untrusted bytes."""

    def __init__(self, data: bytes) -> None:
        self._data = data
        self.offset = 0

    def since(self, offset: int) -> bytes:
        return self._data[offset : self.offset]

    def finish(self) -> None:
        require(self.offset == len(self._data), "bytes are left over")

    def take(self, count: int) -> bytes:
        require(count <= len(self._data) - self.offset, "the bytes end too soon")
        self.offset += count
        return self._data[self.offset - count : self.offset]

    def skip(self, mark: bytes) -> bool:
        """Takes `mark` if it comes next, and says whether it did."""
        found = self._data.startswith(mark, self.offset)
        self.offset += len(mark) * found
        return found

    def tag(self) -> int:
        if self.offset == len(self._data):
            raise InvalidError("the bytes end too soon")
        self.offset += 1
        return self._data[self.offset - 1]

    def flag(self) -> bool:
        tag = self.tag()
        require(tag <= 1, "a flag is neither 0 nor 1")
        return tag == 1

    def unsigned(self, bits: int = 64) -> int:
        value = 0
        for shift in range(0, bits, 7):
            byte = self.tag()
            value |= (byte & 0x7F) << shift
            if byte < 0x80:
                require(byte != 0 or shift == 0, "an integer is padded")
                require(value < 1 << bits, "an integer is too large")
                return value
        raise InvalidError("an integer is too long")

    def skip_unsigned(self, count: int, most_bytes: int) -> None:
        """Passes many integers in the same few steps whatever their bytes, and checks none."""
        if count:
            ends = self._data[self.offset : self.offset + most_bytes].translate(_ENDS)
            require(count <= ends.count(1), "an integer is too long")
            self.offset += ends.replace(b"\1", b"\0", count - 1).index(1) + 1

    def signed(self) -> int:
        value = self.unsigned()
        return value >> 1 ^ -(value & 1)

    def optional(self, bits: int = 64) -> int | None:
        return self.unsigned(bits) if self.flag() else None

    def digest(self) -> bytes:
        return self.take(32)

    def sized(self) -> bytes:
        return self.take(self.unsigned())

    def listed(self, item: Callable[[], T], most: int = 1 << 32) -> tuple[T, ...]:
        count = self.unsigned()
        require(count <= min(most, len(self._data) - self.offset), "a list is too long")
        return tuple(item() for _ in range(count))
