"""`judge.py FOLDER` holds every answer in a storm's record against the log.

Its verdict rests on no speed. It allows only for what the manual says of the chain's clock.
"""

import os
import pickle
import sqlite3
import sys
from bisect import bisect_left, bisect_right
from collections import Counter, defaultdict
from collections.abc import Callable
from contextlib import closing
from dataclasses import dataclass
from functools import cache
from pathlib import Path

from tidewater import Pledge

from calls import Request
from cycles import Plan, checksum
from history import NONCES_IN_AN_ID, History, Use
from payer import request_of
from readers import is_cash
from record import ACCOUNTS_EACH, IDS_IN_AN_ERA, VENUES, Entry, add_movement, read_record

# How far the chain's time may be behind the true one, and ahead of it.
BEHIND_S, AHEAD_S = 2.5, 1.1
NEVER_DUE = {"HUNG", "GARBLED", "internal", "forked", "given_up", "stranded", "used_before", "too_many_runs"}
NEVER_DUE |= {"damaged_journal", "books_damaged", "bad_cursor", "bad_id", "repeat_not_allowed"}
NEVER_DUE |= {"paid_late", "cut_off_refused", "bad_request"}
# A program stops with one of these when its key is replaced, suspended, or ended by a restart.
CAUSES_TO_STOP = ("error[not_permitted]", "error[bad_credential]")


@dataclass
class Books:
    sums: dict[str, list[int]]
    times_ms: list[int]


def read_books(venue: int) -> Books:
    with closing(sqlite3.connect(f"w{venue}/books.db")) as database:
        times = database.execute("SELECT timestamp FROM heights WHERE height > 0 ORDER BY height")
        books = Books({}, [time for (time,) in times])
        rows = "SELECT height, position, account, amount FROM entries JOIN transactions USING (position)"
        for row in database.execute(rows):
            add_movement(books.sums, *row)
        return books


class Judge:
    def __init__(self, entries: list[Entry], log: History, books: list[Books]) -> None:
        self.entries, self.log, self.books = entries, log, books
        self.checks, self.broken = Counter[str](), defaultdict[str, list[object]](list)
        self.begun = defaultdict[tuple[int, int], list[tuple[float, Request]]](list)
        for entry in self.of("begin"):
            request = request_of(entry)
            for number in range(request.first_id or request.id, request.id + 1):
                self.begun[request.venue, number].append((entry["start"], request))
        self.restarts = [entry["end"] for entry in self.of("restarting")]
        self.stalls = self.spans("stalled", "unstalled")
        self.wrong_clocks = self.spans("client clock wrong", "client clock right")
        # The highest height that anyone had been shown, after each time at which that rose.
        self.rises: list[tuple[float, int]] = [(0, 0)]
        for entry in entries:
            if self.rises[-1][1] < highest(entry) <= log.top:
                self.rises.append((entry["end"], highest(entry)))
        self.reached = Counter[tuple[str, int]]()

    def of(self, op: str) -> list[Entry]:
        return [entry for entry in self.entries if entry["op"] == op]

    def spans(self, first: str, last: str) -> list[tuple[float, float]]:
        return [(a["end"], b["end"]) for a, b in zip(self.of(first), self.of(last), strict=True)]

    def known(self, time: float) -> int:
        return self.rises[bisect_right(self.rises, time, key=lambda rise: rise[0]) - 1][1]

    def has_right_clock(self, entry: Entry) -> bool:
        return not any(a <= entry["end"] and entry["start"] <= b + 3 for a, b in self.wrong_clocks)

    def demand(self, promise: str, holds: object, evidence: object) -> None:
        self.checks[promise] += 1
        if not holds:
            self.broken[promise].append(evidence)

    def run(self) -> "Judge":
        reads: dict[str, Callable[[Entry], None]] = {"accounts": self.accounts, "balances": self.balances}
        reads |= {"events": self.movements, "statement": self.movements, "payments": self.payments}
        for entry in self.entries:
            self.error(entry)
            self.demand("no height is lost", highest(entry) <= self.log.top, entry)
            if highest(entry) > self.log.top:
                continue
            if "got" in entry:
                self.answer(entry, request_of(entry))
            elif entry["op"] == "close":
                self.closing(entry, request_of(entry))
            elif entry["op"] == "line" and "answer" in entry:
                self.line(entry)
            elif entry["op"] in reads and "error" not in entry:
                reads[entry["op"]](entry)
                if entry.get("current") and not entry.get("at_ms"):
                    self.demand("the present", entry["height"] >= self.known(entry["start"]), entry)
        self.ending()
        return self

    def error(self, entry: Entry) -> None:
        if entry["op"] == "repeat":
            self.demand("what was final fails again", "error" in entry["again"], entry)
        if entry["op"] == "stopped":
            self.demand("programs stay up", any(it in entry["last_words"] for it in CAUSES_TO_STOP), entry)
        if "error" not in entry:
            return
        self.demand("no false error", entry["error"] not in NEVER_DUE, entry)
        if "status" in entry and entry.get("class") in ("retry", "final"):
            self.demand("status and class", (entry["status"] >= 500) == (entry["class"] == "retry"), entry)

    def accounts(self, entry: Entry) -> None:
        venue, height = entry["venue"], entry["height"]
        standings = self.log.standings[height - 1 : height + 1]
        self.demand(
            "a suspended key reads nothing", not all(venue in it.locked_out for it in standings), entry
        )
        for key, told in entry["accounts"].items():
            true, keeper = self.log.account(int(key), height), int(key) // ACCOUNTS_EACH
            administers = [it.administrators.get(keeper) == venue for it in standings]
            # The judge does not know when a pledge is in force, or what an administrator is lent.
            is_unsure = isinstance(true.restriction, Pledge) or any(it.administrators for it in standings)
            must_see = keeper == venue or venue in true.mandates or all(administers)
            self.demand("a venue sees what is its own", told or not must_see, entry)
            self.demand("a venue sees nothing else", not told or must_see or is_unsure, entry)
            if told:
                value = int(told["balance"]), told.get("frozen", False)
                self.demand("reads are true", value == (true.balance, true.is_frozen), (entry, true))
            if told and keeper == venue:
                rights = told["funder"], frozenset(told["mandates"])
                is_same = isinstance(true.restriction, Pledge) or told["restriction"] == true.restriction
                self.demand(
                    "reads are true", is_same and rights == (true.funder, true.mandates), (entry, true)
                )

    def balances(self, entry: Entry) -> None:
        numbers = range(entry["venue"] * ACCOUNTS_EACH, (entry["venue"] + 1) * ACCOUNTS_EACH)
        total = sum((it + 1) * self.log.account(it, entry["height"]).balance for it in numbers if is_cash(it))
        self.demand("the books' balances", entry["total"] == total, entry)
        if entry["at_ms"]:
            last_before = bisect_left(self.books[entry["venue"]].times_ms, entry["at_ms"])
            self.demand(
                "a past moment's answer is final", entry["height"] == last_before, (entry, last_before)
            )

    def movements(self, entry: Entry) -> None:
        op, venue = entry["op"], entry["venue"]
        self.demand(f"{op} join", entry["after"] == self.reached[op, venue], entry)
        self.reached[op, venue] = entry["height"]
        span, moved = (
            [str(it) for it in range(entry["after"] + 1, entry["height"] + 1)],
            self.log.moved[venue],
        )
        self.demand(f"{op} are whole", entry["sums"] == {it: moved[it] for it in span if it in moved}, entry)
        if op == "events":
            failures = {it: count for it in span if (count := self.log.failures[venue][it])}
            self.demand("events tell of each failure", entry["failures"] == failures, (entry, failures))

    def home_of(self, plan: Plan, index: int) -> tuple[Use, bool] | None:
        """The batch that has this payment of a gross cycle, a net or a trade, and whether it was paid."""
        before = 0
        for use in self.log.payments(plan.venue, plan.id):
            before = before if plan.kind == "net" else use.nonces.start % NONCES_IN_AN_ID
            if before <= index < before + len(use.are_paid):
                return use, use.are_paid[index - before]
            before += len(use.are_paid)
        return None

    def has_holes(self, plan: Plan) -> bool:
        """A net that lacks an earlier part has lines that nobody can count."""
        starts = [use.nonces.start % NONCES_IN_AN_ID for use in self.log.payments(plan.venue, plan.id)]
        return plan.kind == "net" and starts != list(range(len(starts)))

    def payments(self, entry: Entry) -> None:
        plan, index = Plan(**entry["plan"]), entry["index"]
        if not self.has_holes(plan):
            home = self.home_of(plan, index)
            true = [[home[0].height, home[1]]] if home and home[0].height <= entry["height"] else []
            is_true = [it[:2] for it in entry["found"]] == true
            is_numbered = all(it[2] in (None, index + 1) for it in entry["found"])
            self.demand("payments are found by reference", is_true and is_numbered, (entry, true))

    def line(self, entry: Entry) -> None:
        plan, index = Plan(**entry["plan"]), entry["index"]
        if self.has_holes(plan):
            return
        home, ended_at = self.home_of(plan, index), self.log.ended_at(plan.venue, plan.id)
        is_withdrawn = any(use.is_withdrawal for use in self.log.uses[plan.venue, plan.id])
        decided_at = home[0].height if home else ended_at
        match entry["answer"]:
            case "committed":
                told = entry.get("digest", home and home[0].digest), entry.get("is_paid", home and home[1])
                is_true = home is not None and told == (home[0].digest, home[1])
            case "unused":
                is_true = decided_at is None or decided_at > self.known(entry["start"])
            case "withdrawn":
                is_true = not home and is_withdrawn
            case "spare":
                is_true = not home and index >= plan.count
            case _:
                is_true = plan.kind == "net" and len(self.log.uses[plan.venue, plan.id]) > 1
        self.demand("each line's fate is true", is_true, (entry, decided_at))

    def closing(self, entry: Entry, request: Request) -> None:
        for number in range(request.first_id, request.id + 1) if "error" not in entry else ():
            self.demand("a closed id has ended", self.log.ended_at(request.venue, number), entry)

    def answer(self, entry: Entry, request: Request) -> None:
        """Whatever says what has been paid under an id."""
        if request.op == "close":
            return self.closing(entry, request)
        key, error, state = (request.venue, request.id), entry.get("error"), entry.get("state")
        paid, has_ended = self.log.payments(*key), self.log.ended_at(*key)
        receipts = [it for it in entry["got"] if it["answer"] == "committed"]
        is_all = [it["digest"] for it in receipts] == [use.digest for use in paid]
        self.receipts(entry, receipts, paid)
        self.refusal(entry, request)
        if request.op == "settle":
            self.settlement(entry, request, is_all)
        if (request.op == "withdraw" and error in (None, "already_committed")) or state in (
            "committed",
            "withdrawn",
        ):
            self.demand("an ended id lists all that it paid", has_ended and is_all, (entry, paid))
        if request.op == "withdraw" and entry.get("exit") == 0:
            self.demand("an ended id lists all that it paid", not paid, (entry, paid))
        if state in ("committed", "withdrawn") and request.plan.kind != "trade":
            self.demand("an id's state", is_whole(request.plan, paid) == (state == "committed"), entry)
        if "unpaid" in entry and request.plan.kind != "mixed" and not request.plan.has_rival:
            unpaid = request.plan.count - sum(sum(use.are_paid) for use in paid)
            self.demand("unpaid lines are listed", has_ended and entry["unpaid"] == unpaid, entry)
        if request.op == "paid" and error in (None, "unknown_id"):
            earlier = {use.digest for use in paid if use.height <= self.known(entry["start"])}
            self.demand("paid is of the present", earlier <= {it["digest"] for it in receipts}, entry)
        if request.plan.kind == "trade":
            self.trade(entry, request, is_all)
        return None

    def receipts(self, entry: Entry, receipts: list[Entry], paid: list[Use]) -> None:
        uses = {use.digest: use for use in paid}
        for it in receipts:
            use = uses.get(it["digest"])
            true = use and {
                "height": use.height,
                "position": use.position,
                "failures": use.are_paid.count(False),
            }
            self.demand("receipts are final", true and all(it.get(k, v) == v for k, v in true.items()), entry)
        if "failures" in entry and all(it["digest"] in uses for it in receipts):
            failures = sum(uses[it["digest"]].are_paid.count(False) for it in receipts)
            self.demand("failures are listed", entry["failures"] == failures, entry)

    def refusal(self, entry: Entry, request: Request) -> None:
        error, since = entry.get("error"), self.known(entry["start"])
        if error == "suspended":
            signers = {request.venue, request.plan.venue, *(venue for venue, _ in request.cosigners)}
            first_sent = self.begun[request.venue, request.id][0][0]
            standings = self.log.standings[self.known(first_sent - 10) :]
            self.demand("suspended is true", any(it.suspended & signers for it in standings), entry)
        if error in ("on_hold", "before_restart"):
            restarts = bisect_left(self.restarts, entry["end"])
            is_old = request.id // IDS_IN_AN_ERA < restarts
            self.demand("only an old id meets a restart", is_old, entry)
        if entry.get("state") == "barred" or "it is barred" in entry.get("message", ""):
            epochs, paid = self.log.epochs, self.log.payments(request.venue, request.id)
            rekeyed_at = [it for it in self.log.rekeyings[request.venue] if epochs[it] >= epochs[since]]
            later = [use.height for use in paid if use.height > self.known(entry["end"] + 1)]
            self.demand("a bar holds", all(any(it < height for it in rekeyed_at) for height in later), entry)

    def settlement(self, entry: Entry, request: Request, is_all: bool) -> None:
        plan, error, key = request.plan, entry.get("error"), (request.venue, request.id)
        paid, asked = self.log.payments(*key), [it for _, it in self.begun[key]]
        first_sent, whole = min(time for time, _ in self.begun[key]), is_whole(plan, paid)
        is_ours = whole and sum(use.checksum for use in paid) == checksum_of(plan, request.is_rival)
        self.demand("two cycles never mix", len({use.cycle for use in paid}) < 2, entry)
        if not error:
            self.demand("a cycle is paid once, and whole", is_all and is_ours, (entry, paid))
        if "exit" in entry:
            self.demand("the exit status", bool(entry["exit"]) == bool(error), entry)
        if error in ("id_reused", "id_in_use"):
            is_true = plan.has_rival and (error == "id_in_use" or (paid and not is_ours))
            self.demand("an id is said to be another's only if it is", is_true, entry)
        if error in ("superseded", "too_late"):
            is_asked = plan.cut_off_ms or any(it.op in ("withdraw", "close") for it in asked)
            is_withdrawn = any(use.is_withdrawal for use in self.log.uses[key])
            self.demand(
                "an id is said to be withdrawn only if it is", is_asked and is_withdrawn and not whole, entry
            )
        if error == "superseded" and entry["got"] and not plan.has_rival:
            self.demand("an ended id lists all that it paid", is_all, (entry, paid))
        if error == "expired" and self.has_right_clock(entry) and not self.restarts:
            self.demand("only a lifetime expires", any(it.has_lifetime for it in asked), entry)
        if not any(it.is_unordered for it in asked):
            self.demand("the file's order", sorted(paid, key=lambda use: use.position) == paid, entry)
        if plan.kind == "net" and paid and not any(it.in_parts for it in asked):
            self.demand("a net is whole", whole and len({use.height for use in paid}) == 1, entry)
        for start, end in self.stalls:
            if start < first_sent < end and entry["got"] and not error:
                self.demand("no quorum, no commit", entry["end"] > end, entry)
        self.lateness(entry, plan, paid, first_sent)

    def lateness(self, entry: Entry, plan: Plan, paid: list[Use], first_sent: float) -> None:
        times_ms = [self.log.times_ms[use.height] for use in paid]
        self.demand(
            "the chain's time is right", all(it / 1000 > first_sent - BEHIND_S for it in times_ms), entry
        )
        if plan.cut_off_ms:
            self.demand("a cut-off holds", all(it <= plan.cut_off_ms for it in times_ms), entry)
        if entry.get("error") == "too_late":
            is_past = plan.cut_off_ms and entry["end"] > plan.cut_off_ms / 1000 - AHEAD_S
            self.demand("too_late is true", is_past or self.restarts, entry)

    def trade(self, entry: Entry, request: Request, is_all: bool) -> None:
        paid = [use.digest for use in self.log.payments(request.venue, request.id)]
        for signer in [(request.plan.venue, request.plan.id), *request.cosigners]:
            self.demand(
                "a trade has all its sides", [it.digest for it in self.log.payments(*signer)] == paid, entry
            )
        answers = [it["answer"] for it in entry["got"]] or [entry.get("error")]
        if request.op == "conclude" and answers[0] in ("committed", "superseded"):
            has_ended = self.log.ended_at(request.venue, request.id)
            self.demand("a trade's answer is true", is_all and has_ended, entry)
        held = entry.get("held")
        if held and held["first_sent"] > held["until_ms"] / 1000 + BEHIND_S and held["digest"] in paid:
            # A repeat of an old id is given the draft that has committed.
            is_old = self.log.by_digest[held["digest"]].height <= self.known(held["first_sent"])
            self.demand("a late draft never settles", is_old, entry)

    def ending(self) -> None:
        for height in self.log.transfers_at:
            self.demand("a halt stops transfers", not self.log.standings[height - 1].is_halted, height)
        for venue, books in enumerate(self.books):
            last = len(books.times_ms)
            moved = {it: sums for it, sums in self.log.moved[venue].items() if int(it) <= last}
            self.demand("the books are whole", books.sums == moved == self.log.moved[venue], venue)
            self.demand("the books' times", books.times_ms == self.log.times_ms[1 : last + 1], venue)
            for op in "events", "statement":
                self.demand("readers catch up", self.reached[op, venue] >= max(map(int, moved)), (op, venue))


@cache
def checksum_of(plan: Plan, is_rival: bool) -> int:
    return checksum(plan.payments(is_rival))


def highest(entry: Entry) -> int:
    """The highest height that an answer names."""
    return max(int(it.get("height") or 0) for it in [entry, *entry.get("got", [])])


def is_whole(plan: Plan, paid: list[Use]) -> bool:
    return sum(len(use.are_paid) for use in paid) == plan.count


def load() -> tuple[list[Entry], History, list[Books]]:
    log = History(pickle.loads(Path("log.pickle").read_bytes()))
    return read_record(), log, [read_books(venue) for venue in range(VENUES)]


def main() -> bool:
    judge = Judge(*load()).run()
    answers = Counter(f"{it['op']} {it.get('error', '')}".strip() for it in judge.entries)
    print(
        f"{judge.log.top} heights;", ", ".join(f"{count} {what}" for what, count in sorted(answers.items()))
    )
    for promise, count in sorted(judge.checks.items()):
        print(f"{count:8}  {promise}")
    for promise, evidence in judge.broken.items():
        print(
            f"BROKEN {len(evidence)} times: {promise}", *(str(it)[:2000] for it in evidence[:3]), sep="\n  "
        )
    return not judge.broken


if __name__ == "__main__":
    os.chdir(sys.argv[1])
    sys.exit(not main())
