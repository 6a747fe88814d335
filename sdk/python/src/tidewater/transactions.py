"""The transactions of docs/ledger.md. Amounts are integers, in an asset's smallest unit."""

from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field
from typing import Literal

from . import wire
from .charter import Decree
from .errors import InvalidError, require

MAX_POSTINGS = 16_384
MAX_REFERENCE_BYTES = 64
BAD_DELTA = "a delta is zero, or 2^63 or more"
REFERENCE_MARK = 0x80  # Plus its length. Every kind of transaction has a lower tag.

Restriction = Literal["none", "debits", "all"]
RESTRICTIONS: tuple[Restriction, ...] = ("none", "debits", "all")


@dataclass(frozen=True)
class _Referenced:
    """`ref` is the venue's own name for a transaction. Everyone can read it, so it must name no person."""

    ref: str | None = field(default=None, kw_only=True)


@dataclass(frozen=True, init=False)
class Settle(_Referenced):
    """Adds each delta to its account, all or nothing. Shortfalls are drawn in this order."""

    postings: Mapping[int, int]

    def __init__(
        self, postings: Mapping[int, int] | Iterable[tuple[int, int]], *, ref: str | None = None
    ) -> None:
        super().__init__(ref=ref)
        try:
            pairs = list(postings.items() if isinstance(postings, Mapping) else postings)
            object.__setattr__(self, "postings", dict(pairs))
        except (TypeError, ValueError):
            raise InvalidError("a settle takes {account: delta}, or (account, delta) pairs") from None
        require(len(self.postings) == len(pairs), "a settle names an account twice")


@dataclass(frozen=True)
class Sweep(_Referenced):
    """Moves whatever `source` holds above `keep` to `to`."""

    source: int
    to: int
    keep: int = 0


@dataclass(frozen=True)
class Open(_Referenced):
    """Opens an empty account that the signer keeps."""

    asset: int


@dataclass(frozen=True)
class Mandate(_Referenced):
    """Grants or revokes a venue's right to debit an account."""

    account: int
    venue: int
    allow: bool


@dataclass(frozen=True)
class Funder(_Referenced):
    """Sets or clears the account that covers an account's shortfalls."""

    account: int
    source: int | None


@dataclass(frozen=True)
class Noop(_Referenced):
    """Uses up a nonce, which cancels any batch that has it and has not committed."""


@dataclass(frozen=True)
class Cap(_Referenced):
    """Opens the meter that caps a venue's mandate or credit line on an account, with no room."""

    account: int
    venue: int


@dataclass(frozen=True)
class SetRoom(_Referenced):
    """Sets a meter's room."""

    meter: int
    room: int


@dataclass(frozen=True)
class AddRoom(_Referenced):
    """Adds to a meter's room, or takes from it as far as zero."""

    meter: int
    delta: int


@dataclass(frozen=True)
class Restrict(_Referenced):
    """Sets which movements an account refuses."""

    account: int
    to: Restriction


@dataclass(frozen=True)
class Decreed(_Referenced):
    """Hands in the council's decree. It is alone in its batch."""

    decree: Decree


Transaction = Settle | Sweep | Open | Mandate | Funder | Noop | Cap | SetRoom | AddRoom | Restrict | Decreed


class Encoded(tuple[bytes, ...]):
    """Transactions that have been checked and encoded, which is most of the work of signing a cycle.

    Each is plain `bytes`, which the garbage collector ignores. With an object for each, a large cycle set
    off full collections, which stop every thread for 30 to 50 ms.
    """

    __slots__ = ()


def encode_all(transactions: Iterable[Transaction] | Encoded) -> Encoded:
    return (
        transactions if isinstance(transactions, Encoded) else Encoded(map(encode_transaction, transactions))
    )


def encode_transaction(transaction: Transaction) -> bytes:
    _check(transaction)
    fields, ref = _encode_fields(transaction), transaction.ref
    return fields if ref is None else bytes([REFERENCE_MARK + len(ref)]) + ref.encode() + fields


def _encode_postings(postings: Mapping[int, int]) -> bytes:
    """This is `wire.unsigned` and `wire.signed` written out, which is twice as quick as calling them."""
    encoded = bytearray(b"\0" + wire.unsigned(len(postings)))
    for account, delta in postings.items():
        if not (isinstance(account, int) and 0 <= account < 1 << 32 and isinstance(delta, int)):
            wire.unsigned(account, 32), wire.signed(delta)  # One of these says what is wrong.
        require(delta != 0 and -(1 << 63) < delta < 1 << 63, BAD_DELTA)
        for value in account, delta << 1 ^ delta >> 63:
            while value >= 0x80:
                encoded.append(value & 0x7F | 0x80)
                value >>= 7
            encoded.append(value)
    return bytes(encoded)


def _encode_fields(transaction: Transaction) -> bytes:
    match transaction:
        case Settle(postings):
            return _encode_postings(postings)
        case Sweep(source, to, keep):
            return b"\1" + wire.unsigned(source, 32) + wire.unsigned(to, 32) + wire.signed(keep)
        case Open(asset):
            return b"\2" + wire.unsigned(asset, 16)
        case Mandate(account, venue, allow):
            return b"\3" + wire.unsigned(account, 32) + wire.unsigned(venue, 16) + wire.unsigned(allow, 1)
        case Funder(account, source):
            return b"\4" + wire.unsigned(account, 32) + wire.optional(source, 32)
        case Noop():
            return b"\5"
        case Cap(account, venue):
            return b"\6" + wire.unsigned(account, 32) + wire.unsigned(venue, 16)
        case SetRoom(meter, amount) | AddRoom(meter, amount):
            adds = isinstance(transaction, AddRoom)
            return b"\7" + wire.unsigned(meter, 32) + bytes([adds]) + wire.signed(amount)
        case Restrict(account, to):
            return b"\x08" + wire.unsigned(account, 32) + bytes([RESTRICTIONS.index(to)])
        case Decreed(decree):
            return b"\x09" + decree.encoded


def read_transaction(reader: wire.Reader, *, is_alone: bool = True) -> Transaction:
    tag, ref = reader.tag(), None
    if tag >= REFERENCE_MARK:
        ref, tag = reader.take(tag - REFERENCE_MARK).decode("latin-1"), reader.tag()
    require(is_alone or tag != 9, "a decree must be alone in its batch")
    transaction = _read_fields(reader, tag, ref)
    _check(transaction)
    return transaction


def _read_fields(reader: wire.Reader, tag: int, ref: str | None) -> Transaction:
    match tag:
        case 0:
            postings = reader.listed(lambda: (reader.unsigned(32), reader.signed()), MAX_POSTINGS)
            require(all(0 < abs(delta) < 1 << 63 for _, delta in postings), BAD_DELTA)
            return Settle(postings, ref=ref)
        case 1:
            return Sweep(reader.unsigned(32), reader.unsigned(32), reader.signed(), ref=ref)
        case 2:
            return Open(reader.unsigned(16), ref=ref)
        case 3:
            return Mandate(reader.unsigned(32), reader.unsigned(16), reader.flag(), ref=ref)
        case 4:
            return Funder(reader.unsigned(32), reader.optional(32), ref=ref)
        case 5:
            return Noop(ref=ref)
        case 6:
            return Cap(reader.unsigned(32), reader.unsigned(16), ref=ref)
        case 7:
            meter, adds, amount = reader.unsigned(32), reader.flag(), reader.signed()
            return AddRoom(meter, amount, ref=ref) if adds else SetRoom(meter, amount, ref=ref)
        case 8:
            return Restrict(reader.unsigned(32), read_restriction(reader), ref=ref)
        case 9:
            return Decreed(Decree.read(reader), ref=ref)
    raise InvalidError(f"there is no transaction of kind {tag}")


def read_restriction(reader: wire.Reader) -> Restriction:
    tag = reader.tag()
    require(tag < len(RESTRICTIONS), "a restriction is of an unknown kind")
    return RESTRICTIONS[tag]


def _check(transaction: Transaction) -> None:
    if not isinstance(transaction, Transaction):
        raise InvalidError(f"{transaction!r} is not a transaction")
    if (ref := transaction.ref) is not None:
        fits = isinstance(ref, str) and 0 < len(ref) <= MAX_REFERENCE_BYTES
        require(
            fits and ref.isascii() and ref.isprintable(), "a ref must be 1 to 64 printable ASCII characters"
        )
    match transaction:
        case Settle(postings):
            require(2 <= len(postings) <= MAX_POSTINGS, "a settle needs 2 to 16,384 postings")
        case Sweep(source, to, keep):
            require(source != to, "a sweep needs two different accounts")
            require(keep >= 0, "a sweep cannot keep a negative amount")
        case Funder(account, source):
            require(account != source, "an account cannot be its own funder")
        case SetRoom(_, room):
            require(room >= 0, "a room cannot be set to a negative amount")
        case AddRoom(_, delta):
            require(abs(delta) < 1 << 63, "a change of room is 2^63 or more")
        case Restrict(_, to):
            require(to in RESTRICTIONS, "a restriction is none, debits or all")
