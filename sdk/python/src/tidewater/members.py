"""The members of a genesis, and the checks that let a reader distrust whoever wrote it.

The chain id leaves addresses out, so that a validator can move. Each member's signature stands in for
that: a real chain's genesis holds no key or address that its member did not contribute.
"""

import re
from collections.abc import Hashable, Mapping, Sequence
from itertools import chain, repeat
from typing import Any

from nacl.bindings import crypto_core_ed25519_is_valid_point

from . import wire
from .charter import Charter, Member
from .errors import require
from .signatures import is_valid, signed_message

NO_CHAIN = bytes(32)
ROLES = ("validators", "venues", "councillors")
NAME = re.compile(r"(?=.{1,64}\Z)[!-~]+( [!-~]+)*")
# The hosts to which plain HTTP crosses no network.
LOOPBACK = ("localhost", "127.0.0.1", "[::1]")
HOST_AND_PORT = re.compile(r"([-A-Za-z0-9_.:\[\]]+):([1-9][0-9]{0,4})")


def named(fields: Mapping[str, Any], role: str, keys: Sequence[bytes]) -> tuple[Member, ...]:
    """Refuses a name that is of no member, given twice, or could pass for another on a screen."""
    names = fields.get("names", {}).get(role, [])
    require(len(names) <= len(keys), f"there are more names than {role}")
    given = [name for name in names if name != ""]
    require_distinct(given, "a name")
    require(all(map(NAME.fullmatch, given)), "a name must be up to 64 printable ASCII characters")
    return tuple(map(Member, keys, chain(names, repeat(""))))


def check_members(fields: Mapping[str, Any], charter: Charter) -> None:
    """Refuses a weak key, a key or an address that is given twice, and a member that has not signed.

    A test chain may have no signatures at all, and may use plain HTTP.
    """
    members = list(charter.validators.values()), charter.venues, charter.councillors
    keys = [member.key for member in chain(*members)]
    for key in keys:
        # Only the canonical encoding of a point of prime order passes. Anyone can sign for a point of
        # small order, and adding one to a key gives a second key with the same secret.
        require(crypto_core_ed25519_is_valid_point(key), f"{key.hex()} is a weak key")
    # A key that is listed twice would count twice towards a certificate.
    require_distinct(keys, "a key")
    for name in ("address", "api"):
        require_distinct([entry[name] for entry in fields["validators"]], f"an `{name}`")

    is_test, signatures = fields["test"], [fields.get("signatures", {}).get(role, []) for role in ROLES]
    if is_test and not any(signatures):
        return
    is_complete = list(map(len, signatures)) == list(map(len, members))
    require(is_complete, "`signatures` must have one for each member")
    for member, entry, signature in zip(members[0], fields["validators"], signatures[0], strict=True):
        _check_addresses(entry["address"], entry["api"], is_test)
        role = b"\0" + wire.sized(entry["address"].encode()) + wire.sized(entry["api"].encode())
        _check_signature(role, member, signature, is_test)
    for tag in 1, 2:
        for member, signature in zip(members[tag], signatures[tag], strict=True):
            _check_signature(bytes([tag]), member, signature, is_test)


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


def _check_signature(role: bytes, member: Member, text: str, is_test: bool) -> None:
    key, name = member.key, wire.sized(member.name.encode()) if member.name else b""
    signature = bytes.fromhex(text)
    require(len(signature) == 64, "a signature is not 64 bytes")
    uses = (b"\0", b"\1") if is_test else (b"\0",)
    digests = (wire.digest("contribution", role + use + key + name) for use in uses)
    require(
        any(is_valid(key, signed_message("contribution", NO_CHAIN, digest), signature) for digest in digests),
        f"the entry of key {key.hex()} is not what that member signed, so someone has altered it",
    )
