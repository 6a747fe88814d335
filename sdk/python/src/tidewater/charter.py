"""A charter, which holds the keys of one epoch, and the council's decree that gives the next.

This keeps only what a verifier needs. Whether an order is *allowed* is for the ledger to say, and the
protocol's version and parameters mean nothing here, so a later version needs no new package.
"""

from collections.abc import Iterator, Mapping
from dataclasses import dataclass, field, replace
from itertools import islice, pairwise
from typing import Any, NamedTuple, Self

from . import wire
from .errors import InvalidError, require
from .signatures import is_valid, signed_message

MAX_VALIDATORS = 256
MAX_COUNCILLORS = 32
MAX_ORDERS = 512
MAX_PARAMETERS = 64
ORDERS = (
    "seat", "unseat", "admit", "rekey", "remove", "council", "set", "version", "suspend", "resume", "list"
)  # fmt: skip
LEDGER_ORDERS = ("suspend", "resume", "list")  # They need no new epoch.
ROLES = ("validator", "venue", "councillor")


class Member(NamedTuple):
    """Only a validator has an `api`."""

    key: bytes
    name: str = ""
    api: str = ""


class Asset(NamedTuple):
    name: str
    decimals: int


class Listing(NamedTuple):
    """An asset that the council adds. All of it starts in a new account that `venue` keeps."""

    asset: Asset
    venue: int
    supply: int


class Order(NamedTuple):
    """`value` is a number, but for `council` (threshold, size), for `set` a dict and for `list` a Listing."""

    kind: str
    value: Any


@dataclass(frozen=True)
class Charter:
    """The members in one epoch. Validators' numbers may have gaps."""

    epoch: int
    validators: Mapping[int, Member]
    venues: tuple[Member, ...]
    threshold: int
    councillors: tuple[Member, ...]
    removed: frozenset[int] = frozenset()  # The venues whose keys sign nothing any more.

    @property
    def max_faulty(self) -> int:
        return (len(self.validators) - 1) // 3

    @property
    def one_honest(self) -> int:
        return self.max_faulty + 1

    @property
    def quorum(self) -> int:
        return len(self.validators) - self.max_faulty

    def venue_key(self, venue: int) -> bytes | None:
        return self.venues[venue].key if venue < len(self.venues) and venue not in self.removed else None

    def venue_of(self, key: bytes) -> int | None:
        return next((venue for venue in range(len(self.venues)) if self.venue_key(venue) == key), None)

    def after(self, decree: "Decree") -> Self:
        """The next charter. This refuses only what cannot be carried out at all."""
        require(any(order.kind not in LEDGER_ORDERS for order in decree.orders), "a decree gives no charter")
        charter, joining = replace(self, epoch=self.epoch + 1), iter(decree.contributions)
        for order in decree.orders:
            charter = charter._with(order, joining)
        require(next(joining, None) is None, "a decree has more keys than its orders take")
        require(len(charter.validators) > 0, "a decree leaves no validator")
        return charter

    def _with(self, order: Order, joining: Iterator[tuple[str, Member]]) -> Self:
        def take(role: str, count: int = 1) -> tuple[Member, ...]:
            members = tuple(member for its_role, member in islice(joining, count) if its_role == role)
            require(len(members) == count, f"an order lacks the key of a {role}")
            return members

        kind, number = order
        if kind in ("rekey", "remove"):
            require(number < len(self.venues), "an order names a venue that does not exist")
        match kind:
            case "seat":
                require(number < MAX_VALIDATORS and number not in self.validators, "a seat is not free")
                return replace(self, validators={**self.validators, number: take("validator")[0]})
            case "unseat":
                require(number in self.validators, "an order unseats a validator that does not sit")
                return replace(self, validators={n: one for n, one in self.validators.items() if n != number})
            case "admit":
                require(number == len(self.venues), "a venue is not admitted under the next number")
                return replace(self, venues=self.venues + take("venue"))
            case "rekey":
                venues, [new] = list(self.venues), take("venue")
                venues[number] = new._replace(name=new.name or venues[number].name)
                return replace(self, venues=tuple(venues), removed=self.removed - {number})
            case "remove":
                return replace(self, removed=self.removed | {number})
            case "council":
                threshold, size = order.value
                return replace(self, threshold=threshold, councillors=take("councillor", size))
        return self


@dataclass(frozen=True)
class Decree:
    """Some orders, and the councillors' signatures on them. Reading one verifies nothing."""

    chain: bytes = field(repr=False)
    serial: int
    hand_over: bytes = field(repr=False)  # The digest of the latest when it was drafted, or the chain id.
    valid_until_ms: int
    orders: tuple[Order, ...]
    contributions: tuple[tuple[str, Member], ...] = field(repr=False)  # Each new member, with its role.
    digest: bytes = field(repr=False)
    signatures: tuple[tuple[int, bytes], ...] = field(repr=False)
    encoded: bytes = field(repr=False)

    @classmethod
    def read(cls, reader: wire.Reader) -> Self:
        start = reader.offset
        terms = reader.digest(), reader.unsigned(), reader.digest(), reader.unsigned()
        orders = reader.listed(lambda: _read_order(reader), MAX_ORDERS)
        parameters = sum(len(order.value) for order in orders if order.kind == "set")
        require(parameters <= MAX_PARAMETERS, "a decree sets too many parameters")
        contributions = reader.listed(lambda: _read_contribution(reader))
        digest = wire.digest("decree", reader.since(start))
        signatures = reader.listed(lambda: (reader.tag(), reader.take(64)), MAX_COUNCILLORS)
        return cls(*terms, orders, contributions, digest, signatures, reader.since(start))

    @property
    def listings(self) -> list[Listing]:
        return [order.value for order in self.orders if order.kind == "list"]

    def is_approved_by(self, charter: Charter) -> bool:
        """Whether its signatures are all good, and are of enough distinct councillors."""
        councillors, message = charter.councillors, signed_message("decree", self.chain, self.digest)
        return (
            len(self.signatures) >= max(1, charter.threshold)  # A chain with no council has 0.
            and all(a < b for (a, _), (b, _) in pairwise(self.signatures))
            and self.signatures[-1][0] < len(councillors)
            and all(is_valid(councillors[number].key, message, one) for number, one in self.signatures)
        )


def read_parameters(reader: wire.Reader) -> dict[str, int]:
    pairs = reader.listed(lambda: (reader.text(), reader.unsigned()), MAX_PARAMETERS)
    require(all(a < b for (a, _), (b, _) in pairwise(pairs)), "the names of parameters do not rise")
    return dict(pairs)


def read_asset(reader: wire.Reader) -> Asset:
    return Asset(reader.text(), reader.tag())


def _read_order(reader: wire.Reader) -> Order:
    if (tag := reader.tag()) >= len(ORDERS):
        raise InvalidError("an order is of an unknown kind")
    match kind := ORDERS[tag]:
        case "council":
            return Order(kind, (reader.tag(), reader.tag()))
        case "set":
            return Order(kind, read_parameters(reader))
        case "list":
            return Order(kind, Listing(read_asset(reader), reader.unsigned(16), reader.unsigned()))
    return Order(kind, reader.unsigned(32 if kind == "version" else 16))


def _read_contribution(reader: wire.Reader) -> tuple[str, Member]:
    """Its own signature is the ledger's to check. The council's covers it."""
    require((tag := reader.tag()) < len(ROLES), "a member is of an unknown role")
    _address, api = (reader.text(), reader.text()) if tag == 0 else ("", "")
    _is_test_key, key, name, _signature = reader.flag(), reader.take(32), reader.text(), reader.take(64)
    return ROLES[tag], Member(key, name, api)
