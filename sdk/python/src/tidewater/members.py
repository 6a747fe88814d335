"""The members of a genesis, and the checks that let a reader distrust whoever wrote it.

The chain id leaves addresses out, so that a validator can move. Each member's signature stands in for
that: a real chain's genesis holds no key or address that its member did not contribute.
"""

import re
from collections.abc import Hashable, Mapping, Sequence
from typing import Any

from nacl.bindings import crypto_core_ed25519_is_valid_point

from . import wire
from .errors import require
from .signatures import is_valid, signed_message

NO_CHAIN = bytes(32)
# The hosts to which plain HTTP crosses no network.
LOOPBACK = ("localhost", "127.0.0.1", "[::1]")
HOST_AND_PORT = re.compile(r"([-A-Za-z0-9_.:\[\]]+):([1-9][0-9]{0,4})")


def check_members(fields: Mapping[str, Any], validators: Sequence[bytes], venues: Sequence[bytes]) -> None:
    """Refuses a weak key, a key or an address that is given twice, and a member that has not signed.

    A test chain may have no signatures at all, and may use plain HTTP.
    """
    for key in (*validators, *venues):
        # Only the canonical encoding of a point of prime order passes. Anyone can sign for a point of
        # small order, and adding one to a key gives a second key with the same secret.
        require(crypto_core_ed25519_is_valid_point(key), f"{key.hex()} is a weak key")
    # A key that is listed twice would count twice towards a certificate.
    require_distinct([*validators, *venues], "a key")
    for name in ("address", "api"):
        require_distinct([entry[name] for entry in fields["validators"]], f"an `{name}`")

    is_test, signatures = fields["test"], fields.get("signatures", {"validators": [], "venues": []})
    if is_test and not any(signatures.values()):
        return
    require(
        (len(signatures["validators"]), len(signatures["venues"])) == (len(validators), len(venues)),
        "`signatures` must have one for each validator and each venue",
    )
    serials = signatures.get("serials") or [0] * len(validators)
    require(len(serials) == len(validators), "`serials` must have one for each validator")
    require(all(type(it) is int and 0 <= it < 1 << 64 for it in serials), "a serial is not a number")
    signed = zip(validators, fields["validators"], signatures["validators"], serials, strict=True)
    for key, entry, signature, serial in signed:
        _check_addresses(entry["address"], entry["api"], is_test)
        role = b"\0" + wire.sized(entry["address"].encode()) + wire.sized(entry["api"].encode())
        _check_signature(role, key, serial, signature, is_test)
    for key, signature in zip(venues, signatures["venues"], strict=True):
        _check_signature(b"\1", key, 0, signature, is_test)


def require_distinct(values: Sequence[Hashable], what: str) -> None:
    require(len(set(values)) == len(values), f"{what} is given twice")


def _host(address: str) -> str | None:
    found = HOST_AND_PORT.fullmatch(address)
    return found[1] if found and int(found[2]) < 1 << 16 else None


def _check_addresses(address: str, api: str, is_test: bool) -> None:
    require(_host(address) is not None, f"the address {address!r} must be host:port")
    scheme, _, rest = api.partition("://")
    host = _host(rest)
    require(scheme in ("https", "http") and host is not None, f"the API {api!r} must be https://host:port")
    is_private = scheme == "https" or host in LOOPBACK
    require(is_test or is_private, f"the API {api!r} would send trades and credentials in the clear")


def _check_signature(role: bytes, key: bytes, serial: int, text: str, is_test: bool) -> None:
    signature = bytes.fromhex(text)
    require(len(signature) == 64, "a signature is not 64 bytes")
    uses = (b"\0", b"\1") if is_test else (b"\0",)
    number = wire.unsigned(serial) if serial else b""
    digests = (wire.digest("contribution", role + use + key + number) for use in uses)
    require(
        any(is_valid(key, signed_message("contribution", NO_CHAIN, digest), signature) for digest in digests),
        f"the entry of key {key.hex()} is not what that member signed, so someone has altered it",
    )
