"""The genesis file: the one thing that a venue trusts."""

import tomllib
from bisect import bisect_right
from collections.abc import Mapping, Sequence
from decimal import Decimal
from itertools import accumulate
from pathlib import Path
from typing import Any, Self

from . import wire
from .errors import InvalidError, require
from .members import check_members, require_distinct

PROTOCOL = (
    "collection_depth",
    "anchors_per_round",
    "anchor_pool_percent",
    "leader_set_size",
    "extra_acks_percent",
    "height_weight",
    "checkpoint_heights",
    "checkpoint_transactions",
)
GENESIS = ("name", "test", "open_quota", "assets", "venues", "protocol", "validators", "accounts")
ACCOUNTS_FILE = ("digest", "count")
VALIDATOR = ("key", "address", "api")
RANGE = ("count", "asset", "venue", "balance", "mandates", "funder")


class Genesis:
    """A chain's id, keys and validators. Confirm `chain.hex()` with its operators once."""

    def __init__(self, fields: Mapping[str, Any]) -> None:
        # Any version will do: what a venue verifies is covered by the chain id, or fails to verify.
        _require_known(fields, (*GENESIS, "protocol_version", "accounts_file", "signatures"))
        _require_known(fields.get("signatures", {}), ("validators", "venues", "serials"))
        _require_known(fields["protocol"], PROTOCOL)
        for validator in fields["validators"]:
            _require_known(validator, VALIDATOR)
        assets = [_asset(asset) for asset in fields["assets"]]
        self.assets = tuple(name for name, _ in assets)
        self.decimals = tuple(decimals for _, decimals in assets)
        self.venues = tuple(_key(venue) for venue in fields["venues"])
        self.validators = tuple(_key(validator["key"]) for validator in fields["validators"])
        self.apis: tuple[str, ...] = tuple(validator["api"] for validator in fields["validators"])
        require(len(self.validators) > 0, "there are no validators")
        require_distinct(self.assets, "an asset")
        require(not any("\0" in name for name in self.assets), "an asset has a NUL in its name")
        check_members(fields, self.validators, self.venues)
        self.max_faulty = (len(self.validators) - 1) // 3
        self.quorum = len(self.validators) - self.max_faulty
        self.height_weight: int = fields["protocol"]["height_weight"]
        self.chain = wire.digest(
            "chain",
            wire.sized(fields["name"].encode())
            + bytes([fields["test"]])
            + wire.unsigned(fields["open_quota"])
            + wire.listed(_encode_asset(*asset) for asset in assets)
            + wire.listed(self.venues)
            + b"".join(wire.unsigned(fields["protocol"][name]) for name in PROTOCOL)
            + wire.listed(self.validators)
            + wire.listed(map(_encode_range, fields["accounts"]))
            + _encode_accounts_file(fields.get("accounts_file")),
        )
        self._range_ends: list[int] = list(accumulate(accounts["count"] for accounts in fields["accounts"]))
        self._range_keepers: list[int] = [accounts["venue"] for accounts in fields["accounts"]]

    @classmethod
    def load(cls, path: str | Path) -> Self:
        try:
            return cls(tomllib.loads(Path(path).read_text(encoding="utf-8")))
        except (AttributeError, KeyError, TypeError, ValueError) as error:
            raise InvalidError(f"{path} is not a genesis as `tidewater` writes it: {error!r}") from error

    def decimal(self, asset: int, amount: int) -> Decimal:
        """An amount of the smallest unit, with its point put in."""
        return Decimal(f"{amount}e-{self.decimals[asset]}")

    def keeper(self, account: int) -> int | None:
        """The venue that keeps an account, or None if no range of the genesis has that account."""
        index = bisect_right(self._range_ends, account)
        return self._range_keepers[index] if index < len(self._range_keepers) else None


def _require_known(table: Mapping[str, Any], keys: Sequence[str]) -> None:
    for key in table:
        if key not in keys:
            raise InvalidError(f"unknown key {key!r}")


def _key(text: str) -> bytes:
    key = bytes.fromhex(text)
    require(len(key) == 32, "a key is not 32 bytes")
    return key


def _asset(asset: str | Mapping[str, Any]) -> tuple[str, int]:
    if isinstance(asset, str):
        return asset, 0
    _require_known(asset, ("name", "decimals"))
    decimals = asset.get("decimals", 0)
    require(decimals in range(19), "an asset has 0 to 18 decimals")
    return asset["name"], decimals


def _encode_asset(name: str, decimals: int) -> bytes:
    return wire.sized(name.encode() + (bytes([0xFF, decimals]) if decimals else b""))


def _encode_accounts_file(file: Mapping[str, Any] | None) -> bytes:
    if file is None:
        return b""
    _require_known(file, ACCOUNTS_FILE)
    digest = bytes.fromhex(file["digest"])
    require(len(digest) == 32, "a digest is not 32 bytes")
    return digest + wire.unsigned(file["count"], 32)


def _encode_range(accounts: Mapping[str, Any]) -> bytes:
    _require_known(accounts, RANGE)
    match accounts.get("mandates"):
        case None:
            mandates = b"\0"
        case "all":
            mandates = b"\1\0"
        case venues:
            require_distinct(venues, "a mandate")
            mandates = b"\1\1" + wire.listed(map(wire.unsigned, venues))
    numbers = b"".join(wire.unsigned(accounts[name]) for name in ("count", "asset", "venue", "balance"))
    return numbers + mandates + wire.optional(accounts.get("funder"))
