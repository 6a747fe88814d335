"""The edges of ZIP-215, where Ed25519 libraries disagree."""

import hashlib
from itertools import product
from pathlib import Path

import pytest
from nacl import bindings as sodium

from tidewater import InvalidError, Key
from tidewater.signatures import ORDER, PRIME, _is_valid_by_zip215, is_valid

ORDER_8_Y = int.from_bytes(
    bytes.fromhex("26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05"), "little"
)


def encode(number: int) -> bytes:
    return number.to_bytes(32, "little")


def test_all_196_small_order_cases_are_valid() -> None:
    ys = 0, 1, PRIME - 1, PRIME, PRIME + 1, ORDER_8_Y, PRIME - ORDER_8_Y
    points = [encode(y | sign << 255) for y in ys for sign in (0, 1)]
    assert all(is_valid(key, b"Zcash", r + bytes(32)) for key, r in product(points, repeat=2))


def test_a_signature_that_holds_only_times_eight_is_valid() -> None:
    secret, nonce = 12345, 67890
    key, r = (sodium.crypto_scalarmult_ed25519_base_noclamp(encode(n)) for n in (secret, nonce))
    r = sodium.crypto_core_ed25519_add(r, encode(ORDER_8_Y))
    k = int.from_bytes(hashlib.sha512(r + key + b"header").digest(), "little")
    signature = r + encode((nonce + k * secret) % ORDER)
    assert is_valid(key, b"header", signature)
    assert not is_valid(key, b"another", signature)


@pytest.mark.parametrize("seed", range(16))
def test_the_slow_check_agrees_on_ordinary_signatures(seed: int) -> None:
    key = Key(bytes([seed]) * 32)
    signature = key.sign(b"header")
    assert _is_valid_by_zip215(key.public, b"header", signature)
    unreduced = signature[:32] + encode(int.from_bytes(signature[32:], "little") + ORDER)
    off_the_curve = encode(2) + signature[32:]
    for false in unreduced, off_the_curve, key.sign(b"another"):
        assert not is_valid(key.public, b"header", false)


def test_a_bad_key_file_is_not_quoted(tmp_path: Path) -> None:
    (tmp_path / "venue.key").write_text('secret = "5ec2e7"')
    with pytest.raises(InvalidError) as error:
        Key.load(tmp_path / "venue.key")
    assert "5ec2e7" not in str(error.getrepr(chain=True, style="line"))
