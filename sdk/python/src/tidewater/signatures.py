"""Ed25519, accepting exactly the signatures that validators accept: those of ZIP-215.

libsodium signs, and checks first. It accepts a subset of ZIP-215, since it refuses small-order and
non-canonical points and does not multiply by 8. That is safe, but a liar could put such a signature
in every honest validator's certificate and leave the venue with none that it believes. So what
libsodium refuses is checked again here, slowly, on public values only.
"""

import hashlib
import tomllib
from pathlib import Path
from typing import Self

from nacl.exceptions import BadSignatureError
from nacl.signing import SigningKey, VerifyKey

from . import wire
from .errors import InvalidError

Point = tuple[int, int, int, int]  # The extended coordinates of RFC 8032.

PRIME = 2**255 - 19
ORDER = 2**252 + 27742317777372353535851937790883648493
D = -121665 * pow(121666, -1, PRIME) % PRIME
BASE = b"\x58" + b"\x66" * 31


class Key:
    """A venue's secret key, or with an encoded `delegation` a key that may only read."""

    def __init__(self, seed: bytes, delegation: bytes | None = None) -> None:
        self.delegation = delegation
        self._secret = SigningKey(seed)
        self.public = bytes(self._secret.verify_key)

    @classmethod
    def load(cls, path: str | Path) -> Self:
        try:
            fields = tomllib.loads(Path(path).read_text())
            delegation = _encode_delegation(**fields["delegation"]) if "delegation" in fields else None
            return cls(bytes.fromhex(fields["secret"]), delegation)
        except (KeyError, TypeError, ValueError):
            # The cause is left out because it could quote the secret.
            raise InvalidError(f"{path} is not a key file: make one with `tidewater keygen`") from None

    def sign(self, message: bytes) -> bytes:
        return self._secret.sign(message).signature


def _encode_delegation(venue: int, key: str, valid_until: int, signature: str) -> bytes:
    return wire.unsigned(venue) + bytes.fromhex(key) + wire.unsigned(valid_until) + bytes.fromhex(signature)


def signed_message(kind: str, chain: bytes, digest: bytes) -> bytes:
    name, epoch = f"tidewater/{kind}".encode(), bytes(8)
    return bytes([len(name)]) + name + chain + epoch + digest


def is_valid(key: bytes, message: bytes, signature: bytes) -> bool:
    try:
        VerifyKey(key).verify(message, signature)
    except BadSignatureError:
        return _is_valid_by_zip215(key, message, signature)
    return True


def _is_valid_by_zip215(key: bytes, message: bytes, signature: bytes) -> bool:
    base, public, commitment = map(_decompress, (BASE, key, signature[:32]))
    s = int.from_bytes(signature[32:], "little")
    if base is None or public is None or commitment is None or s >= ORDER:
        return False
    k = int.from_bytes(hashlib.sha512(signature[:32] + key + message).digest(), "little") % ORDER
    difference = _add(_add(commitment, _times(k, public)), _times(ORDER - s, base))
    x, y, z, _ = _times(8, difference)
    return x == 0 and y == z


def _decompress(encoded: bytes) -> Point | None:
    """Unlike RFC 8032, this takes an unreduced `y`, and a negative zero for `x`."""
    sign, y = divmod(int.from_bytes(encoded, "little"), 1 << 255)
    square = (y * y - 1) * pow(D * y * y + 1, -1, PRIME) % PRIME
    x = pow(square, (PRIME + 3) // 8, PRIME)
    if x * x % PRIME != square:
        x = x * pow(2, (PRIME - 1) // 4, PRIME) % PRIME
    if x * x % PRIME != square:
        return None
    x = x if x & 1 == sign else -x
    return x % PRIME, y % PRIME, 1, x * y % PRIME


def _add(p: Point, q: Point) -> Point:
    a, b = (p[1] - p[0]) * (q[1] - q[0]), (p[1] + p[0]) * (q[1] + q[0])
    c, d = 2 * D * p[3] * q[3] % PRIME, 2 * p[2] * q[2]
    e, f, g, h = b - a, d - c, d + c, b + a
    return e * f % PRIME, g * h % PRIME, f * g % PRIME, e * h % PRIME


def _times(scalar: int, point: Point) -> Point:
    total = (0, 1, 1, 0)
    for bit in f"{scalar:b}":
        total = _add(total, total)
        if bit == "1":
            total = _add(total, point)
    return total
