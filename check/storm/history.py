"""The truth against which answers are held: the verified log, as an auditor has read it.

It applies each logged outcome, and does not ask whether that was right. `tidewater audit` and the Go
check do. It shares nothing with the views, statements, books and lookups that it is compared with.
"""

from bisect import bisect_right
from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field, replace
from typing import Any

import tidewater as tw
from tidewater import Batch, Failed, Netted, Record, Result, nonces_of

from cycles import FUNDED, POOR, RICH
from record import ACCOUNTS_EACH, VENUES, add_movement

NONCES_IN_AN_ID = len(nonces_of(0))


@dataclass(frozen=True)
class Use:
    """One batch's use of one id."""

    nonces: range
    digest: str
    cycle: bytes
    height: int
    position: int
    is_withdrawal: bool
    checksum: int
    # For each transaction, or each trade of a net.
    are_paid: list[bool]


@dataclass(frozen=True)
class Account:
    balance: int
    funder: int | None
    mandates: frozenset[int] = frozenset()
    restriction: str | tw.Pledge = "none"
    is_frozen: bool = False


@dataclass(frozen=True)
class Standing:
    """What decrees and the issuer have ordered, up to and including some height."""

    suspended: frozenset[int] = frozenset()
    # Those of them whose key is certainly the suspended one.
    locked_out: frozenset[int] = frozenset()
    administrators: dict[int, int] = field(default_factory=dict)
    is_halted: bool = False


def opening(number: int) -> Account:
    place = number % ACCOUNTS_EACH
    return Account(POOR if place else RICH, number - place if 0 < place < FUNDED else None)


def trades(transaction: tw.Transaction, outcome: tw.Outcome) -> list[tuple[tw.Transaction, tw.Outcome]]:
    if not isinstance(transaction, tw.Net):
        return [(transaction, outcome)]
    outcomes = outcome.trades if isinstance(outcome, Netted) else [outcome] * len(transaction.trades)
    return list(zip(transaction.trades, outcomes, strict=True))


def movements(transaction: tw.Transaction, outcome: tw.Outcome) -> Iterator[tuple[int, int]]:
    """Each account that it moved, and by how much."""
    match transaction, outcome:
        case _, Failed():
            return
        case tw.Net(), _:
            for trade in trades(transaction, outcome):
                yield from movements(*trade)
        case tw.Settle(), _:
            yield from transaction.postings.items()
        case tw.Sweep(source, to), tw.Swept(amount) if amount:
            yield from [(source, -amount), (to, amount)]
        case tw.Issue(account, amount), _:
            yield account, amount
        case tw.Redeem(account, amount), _:
            yield account, -amount
    for draw in outcome.draws if isinstance(outcome, tw.Ok | Netted) else ():
        yield from [(draw.account, draw.amount), (draw.funder, -draw.amount)]


class History:
    """Its lists are by height, from the genesis at 0."""

    def __init__(self, log: list[Record]) -> None:
        self.top = len(log)
        self.times_ms = [0, *(record.header.timestamp_ms for record in log)]
        self.epochs = [0, *(record.header.epoch for record in log)]
        self.uses = defaultdict[tuple[int, int], list[Use]](list)
        self.by_digest: dict[str, Use] = {}
        self.moved = [dict[str, list[int]]() for _ in range(VENUES)]
        self.failures = defaultdict[int, Counter[str]](Counter)
        self.standings = [Standing()]
        self.rekeyings = defaultdict[int, list[int]](list)
        self.transfers_at = set[int]()
        self.accounts = [[(0, opening(number))] for number in range(VENUES * ACCOUNTS_EACH)]
        for record in log:
            self.standings.append(self.standings[-1])
            for batch, result in record.committed:
                self.add_batch(record.header.height, batch, result)

    def account(self, number: int, height: int) -> Account:
        changes = self.accounts[number]
        return changes[bisect_right(changes, height, key=lambda change: change[0]) - 1][1]

    def payments(self, venue: int, number: int) -> list[Use]:
        """The batches that have paid under an id, in the cycle's order."""
        paid = (use for use in self.uses[venue, number] if not use.is_withdrawal)
        return sorted(paid, key=lambda use: use.nonces.start)

    def ended_at(self, venue: int, number: int) -> int | None:
        """The height by which every nonce of an id was used."""
        uses = self.uses[venue, number]
        return uses[-1].height if sum(len(use.nonces) for use in uses) == NONCES_IN_AN_ID else None

    def add_batch(self, height: int, batch: Batch, result: Result) -> None:
        executed = list(zip(batch.transactions, result.outcomes, strict=True))
        each = [trade for pair in executed for trade in trades(*pair)]
        postings = (it.postings.items() for it, _ in each if isinstance(it, tw.Settle))
        is_bare = not (batch.cosigners or batch.signing or batch.after is not None)
        self.by_digest[batch.digest.hex()] = use = Use(
            nonces=result.nonces,
            digest=batch.digest.hex(),
            cycle=batch.part.cycle if batch.part else b"",
            height=height,
            position=result.first_position,
            is_withdrawal=is_bare and batch.transactions == (tw.Noop(),),
            checksum=sum(account * delta for pairs in postings for account, delta in pairs),
            are_paid=[not isinstance(outcome, Failed) for _, outcome in each],
        )
        for venue, nonces in result.spent.items():
            self.failures[venue][str(height)] += use.are_paid.count(False)
            for number in range(nonces.start // NONCES_IN_AN_ID, nonces[-1] // NONCES_IN_AN_ID + 1):
                of_id = nonces_of(number)
                shared = range(max(nonces.start, of_id.start), min(nonces.stop, of_id.stop))
                self.uses[venue, number].append(replace(use, nonces=shared))
        for position, (transaction, outcome) in enumerate(executed, result.first_position):
            for account, delta in movements(transaction, outcome):
                add_movement(self.moved[account // ACCOUNTS_EACH], height, position, account, delta)
                self.change(height, account, balance=self.account(account, height).balance + delta)
                if isinstance(transaction, tw.Settle | tw.Sweep | tw.Net):
                    self.transfers_at.add(height)
            if not isinstance(outcome, Failed):
                self.change_rights(height, transaction)

    def change(self, height: int, number: int, **fields: Any) -> None:
        changed = replace(self.account(number, height), **fields)
        if self.accounts[number][-1][0] == height:
            self.accounts[number].pop()
        self.accounts[number].append((height, changed))

    def change_rights(self, height: int, transaction: tw.Transaction) -> None:
        match transaction:
            case tw.Mandate(account, venue, allow):
                mandates = self.account(account, height).mandates
                self.change(height, account, mandates=mandates | {venue} if allow else mandates - {venue})
            case tw.Funder(account, source):
                self.change(height, account, funder=source)
            case tw.Restrict(account, to):
                self.change(height, account, restriction=to)
            case tw.Freeze(account) | tw.Unfreeze(account):
                self.change(height, account, is_frozen=isinstance(transaction, tw.Freeze))
            case tw.Halt() | tw.Resume():
                self.standings[-1] = replace(self.standings[-1], is_halted=isinstance(transaction, tw.Halt))
            case tw.Other({"decree": {"orders": orders}}):
                for order in orders:
                    self.standings[-1] = self.obey(height, order, self.standings[-1])

    def obey(self, height: int, order: Any, was: Standing) -> Standing:
        match order:
            case {"suspend": {"venue": venue} | (int() as venue)}:
                return replace(was, suspended=was.suspended | {venue}, locked_out=was.locked_out | {venue})
            case {"administer": {"venue": venue, "by": by}}:
                return replace(was, administrators=was.administrators | {venue: by})
            case {"rekey": venue}:
                self.rekeyings[venue].append(height)
                return replace(was, locked_out=was.locked_out - {venue})
            case {"resume": venue}:
                others = {it: by for it, by in was.administrators.items() if it != venue}
                return Standing(was.suspended - {venue}, was.locked_out - {venue}, others, was.is_halted)
        return was
