"""As much of the formats as a liar needs to take answers apart, and to forge. It verifies nothing."""

import ssl
import subprocess
import tomllib
from collections.abc import Callable, Iterable, Sequence
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import NamedTuple, TypeVar

from blake3 import blake3
from nacl.signing import SigningKey
from tidewater import Batch, Noop, Settle, Transaction

T = TypeVar("T")

CYCLE_NONCES = 1 << 20
# What the header of a new chain's height 1 begins with.
FIRST_EXTENSION = bytes([0, 13, 0, 0]) + bytes(32 + 1 + 8 + 32)


def digest(name: str, data: bytes) -> bytes:
    return blake3(data, key=f"tidewater/{name}".encode().ljust(32, b"\0")).digest()


def signed_message(kind: str, chain: bytes, digest: bytes) -> bytes:
    name, epoch = f"tidewater/{kind}".encode(), bytes(8)
    return bytes([len(name)]) + name + chain + epoch + digest


def signing_key(file: str | Path) -> SigningKey:
    return SigningKey(bytes.fromhex(tomllib.loads(Path(file).read_text())["secret"]))


def unsigned(value: int) -> bytes:
    return bytes([value]) if value < 0x80 else bytes([value & 0x7F | 0x80]) + unsigned(value >> 7)


def delegation(chain: bytes, venue: int, venue_key: SigningKey, reader: SigningKey, until_ms: int) -> bytes:
    terms = unsigned(venue) + bytes(reader.verify_key) + unsigned(until_ms)
    return terms + venue_key.sign(signed_message("delegation", chain, digest("delegation", terms))).signature


def mutual_tls(reader: SigningKey, delegated: bytes) -> ssl.SSLContext:
    """Shows a read key's certificate, which OpenSSL makes. It does not check the validator's."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    with TemporaryDirectory() as folder:
        Path(folder, "key.der").write_bytes(bytes.fromhex("302e020100300506032b657004220420") + bytes(reader))
        name = f"subjectAltName=URI:tidewater:delegation:{delegated.hex()}"
        for words in (
            "pkey -in key.der -out key",
            f"req -x509 -key key -subj /CN=any -addext {name} -out certificate",
        ):
            subprocess.run(["openssl", *words.split()], cwd=folder, check=True)
        context.load_cert_chain(Path(folder, "certificate"), Path(folder, "key"))
    return context


def sized(data: bytes) -> bytes:
    return unsigned(len(data)) + data


def listed(items: Iterable[bytes]) -> bytes:
    encoded = list(items)
    return unsigned(len(encoded)) + b"".join(encoded)


def encode_transaction(one: Transaction) -> bytes:
    """A `Settle` or a `Noop`."""
    ref = bytes([0x80 + len(one.ref)]) + one.ref.encode() if one.ref else b""
    if isinstance(one, Noop):
        return ref + b"\5"
    assert isinstance(one, Settle)
    return ref + b"\0" + listed(unsigned(a) + unsigned(d << 1 ^ d >> 63) for a, d in one.postings.items())


def cycle_digest(cuts: Sequence[Sequence[Transaction]]) -> bytes:
    contents = (listed(map(encode_transaction, cut)) for cut in cuts)
    return digest("cycle", b"\0" + listed(contents))


class Stamp(NamedTuple):
    height: int
    timestamp_ms: int


class Reader:
    """Takes values from the front of bytes that an honest program has written."""

    def __init__(self, data: bytes) -> None:
        self._data, self.offset = data, 0

    def since(self, offset: int) -> bytes:
        return self._data[offset : self.offset]

    def take(self, count: int) -> bytes:
        self.offset += count
        assert self.offset <= len(self._data), "the bytes end too soon"
        return self._data[self.offset - count : self.offset]

    def tag(self) -> int:
        return self.take(1)[0]

    def unsigned(self) -> int:
        byte = self.tag()
        return byte if byte < 0x80 else byte & 0x7F | self.unsigned() << 7

    def digest(self) -> bytes:
        return self.take(32)

    def sized(self) -> bytes:
        return self.take(self.unsigned())

    def listed(self, item: Callable[[], T]) -> list[T]:
        return [item() for _ in range(self.unsigned())]

    def header(self) -> Stamp:
        assert (self.tag(), self.unsigned()) == (0, 13), "the header is not of protocol 13"
        _epoch, _setbacks, _history = self.unsigned(), self.unsigned(), self.digest()
        _checkpoint, _ripening, _body = self.unsigned(), self.take(8), self.digest()
        height, _previous, timestamp_ms = self.unsigned(), self.digest(), self.unsigned()
        self.unsigned(), self.unsigned(), self.take(4 * 32)
        return Stamp(height, timestamp_ms)

    def certified(self) -> Stamp:
        """Passes a header and its certificate."""
        stamp = self.header()
        self.listed(self.header), self.listed(lambda: (self.unsigned(), self.take(64)))
        return stamp

    def plain_result(self) -> None:
        """Passes the result of a batch whose every outcome is `ok`."""
        self.digest(), self.unsigned(), self.unsigned(), self.unsigned()
        self.listed(lambda: (self.unsigned(), self.unsigned())), self.unsigned()
        assert not any(self.listed(self.tag))


def batches_in(request: bytes) -> list[Batch]:
    """Those of the body of a submission."""
    reader = Reader(request)
    return [Batch.decode(one) for one in reader.listed(reader.sized)]


def split_frames(response: bytes) -> list[bytes]:
    frames = []
    while response:
        end = 4 + int.from_bytes(response[:4], "little")
        frames.append(response[4:end])
        response = response[end:]
    return frames


def join_frames(*frames: bytes) -> bytes:
    return b"".join(len(frame).to_bytes(4, "little") + frame for frame in frames)
