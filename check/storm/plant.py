"""`plant.py FOLDER` shows that the judge can fail.

It plants one fault at a time in a storm's record, and demands that the judge names the promise that
this breaks. A storm's load is left to chance, so a few faults may find no place in a short one.
"""

import os
import sys
from collections.abc import Callable
from contextlib import suppress
from copy import copy, deepcopy
from dataclasses import dataclass, replace
from typing import Any

from history import History
from judge import Books, Judge, load
from record import Entry

MOST_WITH_NO_PLACE = 8


@dataclass
class Case:
    entries: list[Entry]
    log: History
    books: list[Books]


# It says whether it found a place.
Plant = Callable[[Case], bool]


def edit(op: str, fits: Callable[[Entry], object], change: Callable[[Entry], object]) -> Plant:
    """Changes the last such entry that fits. One that lacks a field does not fit."""

    def plant(case: Case) -> bool:
        for at, entry in reversed(list(enumerate(case.entries))):
            with suppress(KeyError, IndexError):
                if entry["op"] == op and fits(entry):
                    case.entries[at] = deepcopy(entry)
                    change(case.entries[at])
                    return True
        return False

    return plant


def put(**fields: Any) -> Callable[[Entry], None]:
    return lambda entry: entry.update(fields)


def shift(*path: str | int, by: int) -> Callable[[Entry], None]:
    def change(part: Any) -> None:
        for step in path[:-1]:
            part = part[step]
        part[path[-1]] = int(part[path[-1]]) + by

    return change


def plan(entry: Entry) -> Any:
    return entry["request"]["plan"]


def is_paid(entry: Entry) -> bool:
    return "error" not in entry and entry["got"][0]["answer"] == "committed"


def is_gross(entry: Entry) -> bool:
    return is_paid(entry) and plan(entry)["kind"] == "gross" and not plan(entry)["has_rival"]


def accounts(entry: Entry) -> list[Any]:
    return list(entry["accounts"].values())


def is_own(entry: Entry) -> bool:
    return len(accounts(entry)) > 1


def show_all(entry: Entry) -> None:
    entry["accounts"] = {str(1000 * ((entry["venue"] + 1) % 3)): accounts(entry)[0]}


def lose_the_tail(case: Case) -> bool:
    case.log.top //= 2
    return True


def halt_unheeded(case: Case) -> bool:
    case.log.standings = [replace(it, is_halted=True) for it in case.log.standings]
    return True


def lock_out(case: Case) -> bool:
    case.log.standings = [replace(it, locked_out=frozenset([0])) for it in case.log.standings]
    return True


def lose_a_row(case: Case) -> bool:
    case.books[1] = deepcopy(case.books[1])
    return bool(case.books[1].sums.popitem())


def repeat_a_page(case: Case) -> bool:
    at = next(at for at, entry in enumerate(case.entries) if entry["op"] == "events" and entry.get("sums"))
    case.entries.insert(at, case.entries[at])
    return True


def stall_throughout(case: Case) -> bool:
    case.entries[:0] = [{"op": "stalled", "end": 0}, {"op": "unstalled", "end": float("inf")}]
    return True


def hold_back(entry: Entry) -> None:
    entry["held"] = {"digest": entry["got"][0]["digest"], "until_ms": 0, "first_sent": 60}


def said(answer: str) -> Callable[[Entry], bool]:
    return lambda entry: bool(entry["answer"] == answer)


PLANTS: list[tuple[str, Plant]] = [
    ("no height is lost", lose_the_tail),
    ("receipts are final", edit("settle", is_paid, shift("got", 0, "position", by=1))),
    ("a cycle is paid once, and whole", edit("settle", is_paid, lambda it: it["got"].pop())),
    (
        "a cycle is paid once, and whole",
        edit("settle", is_gross, lambda it: it["request"].update(is_rival=True)),
    ),
    (
        "failures are listed",
        edit("settle", lambda it: is_paid(it) and it["failures"], shift("failures", by=-1)),
    ),
    ("an ended id lists all that it paid", edit("withdraw", is_paid, put(got=[]))),
    ("an id is said to be withdrawn only if it is", edit("settle", is_gross, put(got=[], error="too_late"))),
    ("an id is said to be another's only if it is", edit("settle", is_gross, put(got=[], error="id_reused"))),
    ("no false error", edit("settle", is_paid, put(got=[], error="used_before"))),
    ("a cut-off holds", edit("settle", is_gross, lambda it: plan(it).update(cut_off_ms=1))),
    ("a trade's answer is true", edit("conclude", is_paid, put(got=[{"answer": "superseded"}]))),
    ("a late draft never settles", edit("conclude", is_paid, hold_back)),
    ("no quorum, no commit", stall_throughout),
    ("a halt stops transfers", halt_unheeded),
    ("what was final fails again", edit("repeat", bool, put(again={}))),
    ("status and class", edit("settle", lambda it: it["status"] == 409, put(**{"class": "retry"}))),
    ("the exit status", edit("settle", lambda it: it["exit"] == 0, put(exit=1))),
    ("reads are true", edit("accounts", is_own, lambda it: accounts(it)[0].update(balance=-1))),
    ("reads are true", edit("accounts", is_own, lambda it: accounts(it)[0].update(mandates=[7]))),
    (
        "a venue sees what is its own",
        edit("accounts", is_own, lambda it: it.update(accounts=dict.fromkeys(it["accounts"]))),
    ),
    ("a venue sees nothing else", edit("accounts", is_own, show_all)),
    ("a suspended key reads nothing", lock_out),
    ("the present", edit("accounts", lambda it: it["current"], put(height=2))),
    ("events are whole", edit("events", lambda it: it["sums"], lambda it: it["sums"].popitem())),
    ("events tell of each failure", edit("events", lambda it: it["failures"], put(failures={}))),
    ("events join", repeat_a_page),
    ("statement join", edit("statement", lambda it: it["sums"], put(op="skipped"))),
    ("the books are whole", lose_a_row),
    ("the books' balances", edit("balances", lambda it: it["total"], shift("total", by=1))),
    (
        "a past moment's answer is final",
        edit("balances", lambda it: it["at_ms"] and it["height"], put(at_ms=1)),
    ),
    ("payments are found by reference", edit("payments", lambda it: it["found"], put(found=[]))),
    ("each line's fate is true", edit("line", said("committed"), put(answer="spare"))),
    ("each line's fate is true", edit("line", said("committed"), put(answer="withdrawn"))),
    ("each line's fate is true", edit("line", said("withdrawn"), put(answer="committed"))),
]


def main() -> bool:
    entries, log, books = load()
    before, verdicts = Judge(entries, log, books).run().broken, list[bool | None]()
    for number, (promise, plant) in enumerate(PLANTS):
        case, verdict = Case(list(entries), copy(log), list(books)), None
        if plant(case):
            broken = Judge(case.entries, case.log, case.books).run().broken
            verdict = len(broken[promise]) > len(before[promise])
        if not verdict:
            print(
                f"planted fault {number}, against `{promise}`:", "no place" if verdict is None else "MISSED"
            )
        verdicts.append(verdict)
    print(f"The judge caught {verdicts.count(True)} of {len(PLANTS)} planted faults.")
    return False not in verdicts and verdicts.count(None) <= MOST_WITH_NO_PLACE


if __name__ == "__main__":
    os.chdir(sys.argv[1])
    sys.exit(not main())
