"""The transactions of docs/reference/ledger.md. Amounts are integers, in an asset's smallest unit.

Each reaches the library in the JSON form that a cycle's file has, and the library checks it.
"""

import asyncio
import inspect
import json
import operator
from collections.abc import Iterable, Mapping, Sized
from dataclasses import dataclass, field
from typing import Any, Literal

from . import _native
from .errors import InvalidError


@dataclass(frozen=True)
class Pledge:
    """Only `venue` can debit the account or release it, until the chain's clock passes `until_ms`.

    One that a restart has left `disputed` never lapses, and nobody can debit it until one side gives way.
    """

    venue: int
    until_ms: int
    disputed: bool = False


Restriction = Literal["none", "debits", "all"] | Pledge

# How many values cross between the library and Python before the event loop has its turn.
AT_ONCE = 8192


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
        try:
            pairs = postings if isinstance(postings, (dict, Mapping)) else list(postings)
            deltas = dict(pairs)
        except (TypeError, ValueError):
            raise InvalidError("a settle takes {account: delta}, or (account, delta) pairs") from None
        if len(deltas) < len(pairs):
            raise InvalidError("a settle names an account twice")
        object.__setattr__(self, "ref", ref)
        object.__setattr__(self, "postings", deltas)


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
class Issue(_Referenced):
    """Creates `amount` in an account, of an asset whose issuer is the signer."""

    account: int
    amount: int


@dataclass(frozen=True)
class Redeem(_Referenced):
    """Destroys `amount` in an account that the signers may debit, of an asset whose issuer is the signer."""

    account: int
    amount: int


@dataclass(frozen=True)
class Halt(_Referenced):
    """Stops every transfer of an asset whose issuer is the signer, from the next height."""

    asset: int


@dataclass(frozen=True)
class Resume(_Referenced):
    """Ends a halt, from the next height."""

    asset: int


@dataclass(frozen=True)
class Freeze(_Referenced):
    """Stops the debits of an account at any venue, if the signer is its asset's issuer."""

    account: int


@dataclass(frozen=True)
class Unfreeze(_Referenced):
    """Ends a freeze."""

    account: int


@dataclass(frozen=True)
class ListAsset(_Referenced):
    """Adds an asset whose issuer is the signer, if the council has allowed it to."""

    name: str
    decimals: int
    kind: Literal["currency", "security"]


@dataclass(frozen=True, init=False)
class Net(_Referenced):
    """Settles trades by their net positions. `Venue.net` makes these of any number."""

    trades: tuple[Settle, ...]

    def __init__(self, trades: Iterable[Settle], *, ref: str | None = None) -> None:
        super().__init__(ref=ref)
        object.__setattr__(self, "trades", tuple(trades))


@dataclass(frozen=True)
class Other:
    """A transaction or an outcome that has no class of its own, in its JSON form."""

    json: Any

    @property
    def ref(self) -> str | None:
        return self.json.get("ref") if isinstance(self.json, dict) else None


Transaction = (
    Settle
    | Sweep
    | Open
    | Mandate
    | Funder
    | Noop
    | Cap
    | SetRoom
    | AddRoom
    | Restrict
    | Issue
    | Redeem
    | Halt
    | Resume
    | Freeze
    | Unfreeze
    | ListAsset
    | Net
    | Other
)
# A mapping is a transaction in its JSON form, such as `{"noop": {}, "ref": "T-4711"}`.
Given = Transaction | Mapping[str, Any]

# The JSON form of each class but `Settle` and `Net`: its kind, and the key of each field in turn.
_FORMS: dict[type[Any], tuple[str, tuple[str, ...]]] = {
    Sweep: ("sweep", ("from", "to", "keep")),
    Open: ("open", ("asset",)),
    Mandate: ("mandate", ("account", "venue", "allow")),
    Funder: ("funder", ("account", "from")),
    Noop: ("noop", ()),
    Cap: ("cap", ("account", "venue")),
    SetRoom: ("room", ("meter", "set")),
    AddRoom: ("room", ("meter", "add")),
    Restrict: ("restrict", ("account", "to")),
    Issue: ("issue", ("account", "amount")),
    Redeem: ("redeem", ("account", "amount")),
    Halt: ("halt", ("asset",)),
    Resume: ("resume", ("asset",)),
    Freeze: ("freeze", ("account",)),
    Unfreeze: ("unfreeze", ("account",)),
    ListAsset: ("list", ("name", "decimals", "kind")),
}
_CLASSES = {(kind, frozenset(keys)): (cls, keys) for cls, (kind, keys) in _FORMS.items()}
_AMOUNTS = {"keep", "set", "add", "amount"}  # The library writes these as text.


def _plain(value: Any) -> object:
    """What JSON can hold, for a value that it cannot."""
    if isinstance(value, Other):
        return value.json
    if isinstance(value, Pledge):
        dispute = {"disputed": True} if value.disputed else {}
        return {"pledged": {"venue": value.venue, "until": value.until_ms, **dispute}}
    if isinstance(value, Mapping):
        return dict(value)
    if not isinstance(value, _Referenced):
        return operator.index(value)
    form: dict[str, object] = {} if value.ref is None else {"ref": value.ref}
    if isinstance(value, Settle):
        return {"settle": list(value.postings.items())} | form
    if isinstance(value, Net):
        return {"net": value.trades} | form
    cls = next(cls for cls in type(value).__mro__ if cls in _FORMS)
    (kind, keys), fields = _FORMS[cls], (getattr(value, name) for name in vars(cls)["__match_args__"])
    return {kind: dict(zip(keys, fields, strict=True))} | form


_encode = json.JSONEncoder(default=_plain).encode


def to_json(transaction: Given) -> str:
    try:
        return _encode(transaction)
    except (TypeError, ValueError) as error:
        problem = f"{error}: a transaction is made of integers, with amounts in an asset's smallest unit"
        raise InvalidError(problem, "malformed_transaction") from None


def _settle_of(form: dict[str, Any]) -> Settle:
    return Settle({account: int(delta) for account, delta in form["settle"]}, ref=form.get("ref"))


def from_json(form: dict[str, Any]) -> Transaction:
    kind, ref = next(iter(form)), form.get("ref")
    fields = form[kind]
    if kind == "settle":
        return _settle_of(form)
    if kind == "net":
        return Net(map(_settle_of, fields), ref=ref)
    if kind == "restrict" and isinstance(fields["to"], dict):
        terms = fields["to"]["pledged"]
        return Restrict(fields["account"], Pledge(terms["venue"], terms["until"]), ref=ref)
    if not (known := isinstance(fields, dict) and _CLASSES.get((kind, frozenset(fields)))):
        return Other(form)
    cls, keys = known
    transaction: Transaction = cls(*(int(fields[k]) if k in _AMOUNTS else fields[k] for k in keys), ref=ref)
    return transaction


def _listed(transactions: Iterable[Given]) -> list[Given]:
    is_unread = (
        inspect.isgenerator(transactions) and inspect.getgeneratorstate(transactions) == inspect.GEN_CREATED
    )
    try:
        each = iter(transactions)
    except TypeError:
        raise InvalidError("a cycle is a list of transactions") from None
    listed = list(each)
    # A repeat with a spent iterator or cursor would be an empty cycle, which ends the id and pays nothing.
    if not (listed or is_unread or isinstance(transactions, Sized)):
        raise InvalidError("this iterator is empty, or has been read; pass a list, which can be read again")
    return listed


def gathered(transactions: Iterable[Given]) -> _native.Transactions:
    whole = _native.Transactions()
    whole.extend(_listed(transactions))
    return whole


async def gathered_in_turns(transactions: Iterable[Given]) -> _native.Transactions:
    """The same, but a large cycle does not hold up the event loop."""
    given, whole = _listed(transactions), _native.Transactions()
    for start in range(0, len(given), AT_ONCE):
        if start:
            await asyncio.sleep(0)
        whole.extend(given[start : start + AT_ONCE])
    return whole
