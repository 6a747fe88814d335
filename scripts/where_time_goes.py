#!/usr/bin/env python3
"""Shows where a run's cycles spent their time, phase by phase and machine by machine.

    TIDEWATER_LOG=info,timeline=trace tidewater-lab run w --out o --keep-logs
    scripts/where_time_goes.py o/logs

The folder holds every validator's log and every machine's record, at any depth. The machines' clocks
must agree to a millisecond. Only the first epoch is followed. `--reduce` replaces each log with a
summary of a tenth of its size, to copy it from another machine. A liar counts only as a carrier.
"""

import argparse
import bisect
import gzip
import json
import re
import statistics
from collections import Counter, defaultdict, deque
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path
from typing import Any

WORLD = Path(__file__).parent.parent / "crates/settings/profiles/world.csv"
EVENT = re.compile(r"(\d{16}) ([a-z]+)((?: \d+)*);")
SUMMARY = ".timeline.json.gz"
# A vertex that is signed this soon after another was accepted had waited for it.
PROMPT_MS = 1.0
# These fill the time from one vertex's leaving to the next's. A log does not say who leads, so a
# parent that ends a wait is either the leader's or a vote.
WAITS = (
    "a quorum's vertices",
    "one more parent",
    "a parent's history",
    "peers that go ahead",
    "a timer, or words",
    "its own sync",
)
QUORUM, PARENT, HISTORY, AHEAD, TIMER, SYNC = WAITS

# For each kind of event, the wall clock in ms at which it first happened to each subject.
Times = dict[str, dict[str, float]]
Span = tuple[float, float]


@dataclass
class Validator:
    times: Times
    spans: dict[str, list[Span]]
    # The time, and the ordering thread's CPU ms so far in receiving, computing and sending.
    worked: list[list[float]]
    anchor_rounds: dict[str, int]
    parcel_rounds: dict[str, int]


def cause_of(signed: int, just_accepted: set[int]) -> str:
    """What ended the wait to sign in a round, by the rounds of the vertices that came just before."""
    if signed - 1 in just_accepted:
        return HISTORY if min(just_accepted) < signed - 1 else PARENT
    return AHEAD if max(just_accepted, default=0) >= signed else TIMER


def summarise(log: Path, quorum: int) -> Validator:
    text = log.read_text(errors="replace")
    events = [(int(us) / 1000, name, rest.split()) for us, name, rest in EVENT.findall(text)]
    it = Validator(defaultdict(dict), defaultdict(list), [], {}, {})
    accepted: Counter[int] = Counter()
    syncing: list[float] = []
    recent: deque[tuple[float, int]] = deque(maxlen=4 * quorum)
    unsent: dict[str, float] = {}
    last_sent = 0.0
    for ms, name, of in sorted(events, key=lambda event: event[0]):
        if name == "accepted":
            accepted[int(of[0])] += 1
            recent.append((ms, int(of[0])))
            if accepted[int(of[0])] == quorum:
                it.times["quorum"][of[0]] = ms
        elif name == "signed":
            accepted[int(of[0])] += 1
            had_quorum = min(ms, max(last_sent, it.times["quorum"].get(str(int(of[0]) - 1), ms)))
            if last_sent:
                it.spans[QUORUM].append((last_sent, had_quorum))
                cause = cause_of(int(of[0]), {round for at, round in recent if ms - at < PROMPT_MS})
                it.spans[cause].append((had_quorum, ms))
            # A vertex may be signed before the last has left. Its wait for the disk then begins later.
            unsent[of[0]], last_sent = ms, 0.0
        elif name == "sent":
            if of[0] not in unsent:
                continue
            signed, syncs = unsent.pop(of[0]), it.spans[SYNC]
            syncs.append((max(signed, syncs[-1][1]) if syncs else signed, ms))
            it.times["signed"][of[0]], it.times[name][of[0]] = signed, ms
            last_sent = 0.0 if unsent else ms
        elif name == "syncing":
            syncing.append(ms)
        elif name == "synced" and syncing:
            began, syncs = syncing.pop(0), it.spans["syncing"]
            syncs.append((max(began, syncs[-1][1]) if syncs else began, ms))
        elif name == "executed":
            it.times["ordered"][of[1]] = it.times["queued"].get(of[0], ms)
            it.times[name][of[1]] = ms
            it.spans["executing"].append((it.times["began"].get(of[0], ms), ms))
        elif name == "certified":
            it.times[name].setdefault(of[0], ms)
            it.anchor_rounds[of[0]] = int(of[1])
        elif name == "worked":
            it.worked.append([ms, *(int(us) / 1000 for us in of)])
        elif name == "carried":
            it.times[name].setdefault(" ".join(of[:2]), ms)
            it.parcel_rounds.setdefault(" ".join(of[:2]), int(of[2]))
        else:
            it.times[name].setdefault(" ".join(of), ms)
    for name in ("queued", "began", "quorum"):
        it.times.pop(name, None)
    return it


def load(path: Path, quorum: int) -> Validator:
    if path.name.endswith(SUMMARY):
        return Validator(**json.loads(gzip.decompress(path.read_bytes())))
    return summarise(path, quorum)


def rank(values: Iterable[float], share: float) -> float:
    ordered = sorted(values)
    return ordered[min(len(ordered) - 1, int(share * len(ordered)))]


@dataclass
class Cycle:
    venue: int
    txs: int
    at_s: float
    due: float
    wait: float
    carrier: int
    # For each phase, when each machine finished it, in ms since the cycle was due.
    phases: dict[str, dict[int, float]]


def follow(line: dict[str, Any], validators: dict[int, Validator], honest: Iterable[int]) -> Cycle | None:
    """The phases of the batch that the line waited for, as its first carrier took it."""
    last = line["last_batch"]
    batch, height, due = f"{line['venue']} {last['first_nonce']}", str(last["height"]), last["due"]

    def when(name: str, of: str, among: Iterable[int] = honest) -> dict[int, float]:
        times = ((id, validators[id].times.get(name, {}).get(of)) for id in among)
        return {id: ms - due for id, ms in times if ms is not None}

    carried = when("carried", batch, validators)
    anchor = max(it.anchor_rounds.get(height, 0) for it in validators.values())
    if not carried or not anchor:
        return None
    carrier = min(carried, key=carried.__getitem__)
    phases = {
        "The venue has signed": {carrier: last["signed_ms"]},
        "The carrier has the batch": when("submitted", batch, [carrier]),
        "Its parcel leaves": {carrier: carried[carrier]},
        "Validators hold the parcel": when("held", f"{validators[carrier].parcel_rounds[batch]} {carrier}"),
        "The anchor's round is sent": when("sent", str(anchor)),
        "Votes are sent": when("sent", str(anchor + 1)),
        "Certificates are sent": when("sent", str(anchor + 2)),
        "The height is ordered": when("ordered", height),
        "It is executed": when("executed", height),
        "The carrier has `f + 1` signatures": when("certified", height, [carrier]),
        "The venue has verified it": {carrier: line["cycle_ms"]},
    }
    return Cycle(line["venue"], line["txs"], line["due_ms"] / 1000, due, line["cycle_ms"], carrier, phases)


def table(*rows: Iterable[object]) -> str:
    lines = ["| " + " | ".join(map(str, row)) + " |" for row in rows]
    rule = "| --- |" + " ---: |" * (lines[0].count(" | "))
    return "\n".join([lines[0], rule, *lines[1:], ""])


def phase_rows(groups: list[list[Cycle]]) -> Iterator[list[str]]:
    for phase in groups[0][0].phases:
        row = [phase]
        for group in groups:
            ends = [cycle.phases[phase].values() for cycle in group if cycle.phases[phase]]
            shares = (0.5, 0.9, 1.0) if any(len(each) > 1 for each in ends) else (0.5,)
            medians = [statistics.median(rank(each, share) for each in ends) for share in shares if ends]
            row.append(" / ".join(f"{ms:,.0f}" for ms in medians))
        yield row


def overlap(spans: list[Span], window: Span) -> float:
    first = max(0, bisect.bisect_left(spans, window[0], key=lambda span: span[1]))
    last = bisect.bisect_right(spans, window[1], key=lambda span: span[0])
    return sum(max(0.0, min(end, window[1]) - max(start, window[0])) for start, end in spans[first:last])


def worked(it: Validator, column: int, window: Span) -> float:
    """CPU time within the window, taken as even between two readings."""

    def total(ms: float) -> float:
        after = min(max(1, bisect.bisect_left(it.worked, ms, key=lambda row: row[0])), len(it.worked) - 1)
        early, late = it.worked[after - 1], it.worked[after]
        share = min(1.0, max(0.0, (ms - early[0]) / max(late[0] - early[0], 1e-3)))
        return early[column] + share * (late[column] - early[column])

    return max(0.0, total(window[1]) - total(window[0]))


def activity_rows(groups: list[list[Cycle]], validators: dict[int, Validator]) -> Iterator[list[str]]:
    """Shares of the time from when a cycle is due until 90% have executed it."""
    measures: dict[str, Callable[[Validator, Span], float]] = {
        "Ordering's CPU: computing": lambda it, window: worked(it, 2, window),
        "Ordering's CPU: receiving": lambda it, window: worked(it, 1, window),
        "Ordering's CPU: sending": lambda it, window: worked(it, 3, window),
        "Executing, on its own threads": lambda it, window: overlap(it.spans.get("executing", []), window),
        "On disk: a sync is awaited": lambda it, window: overlap(it.spans.get("syncing", []), window),
    }
    for cause in WAITS:
        measures[f"The next vertex waits for {cause}"] = lambda it, window, cause=cause: overlap(  # type: ignore[misc]
            it.spans.get(cause, []), window
        )
    for name, measure in measures.items():
        row = [name]
        for group in groups:
            spent = whole = 0.0
            for cycle in group[:: max(1, len(group) // 100)]:
                executed = cycle.phases["It is executed"]
                window = (cycle.due, cycle.due + rank(executed.values(), 0.9))
                spent += sum(measure(validators[id], window) for id in executed)
                whole += len(executed) * (window[1] - window[0])
            row.append(f"{100 * spent / whole:.1f}%")
        yield row


def round_rows(validators: dict[int, Validator], window: Span) -> Iterator[list[str]]:
    """Of the vertices that were sent within the window."""
    rounds: list[float] = []
    waits: dict[str, list[float]] = defaultdict(list)
    for it in validators.values():
        sent = {round: ms for round, ms in it.times.get("sent", {}).items() if window[0] <= ms <= window[1]}
        rounds += [late - early for early, late in pairwise(sorted(sent.values()))]
        for round, ms in sent.items():
            waits[round].append(ms - it.times["signed"][round])
    ends = ([end for _, end in it.spans.get("syncing", [])] for it in validators.values())
    syncs = [sum(window[0] <= end <= window[1] for end in each) for each in ends]
    measures = {
        "A round, ms": rounds,
        "From signed to sent, ms": [ms for each in waits.values() for ms in each],
        "The same, each round's slowest": [max(each) for each in waits.values()],
        "A validator's syncs a second": [1000 * count / (window[1] - window[0]) for count in syncs],
    }
    for name, values in measures.items():
        if values:
            figures = [statistics.mean(values), *(rank(values, share) for share in (0.5, 0.9, 0.99))]
            yield [name, *(f"{figure:,.1f}" for figure in figures)]


def region_rows(cycles: list[Cycle], validators: dict[int, Validator], regions: list[str]) -> Iterator[list[str]]:
    last: Counter[int] = Counter()
    for cycle in cycles:
        executed = cycle.phases["It is executed"]
        last.update(id for id, ms in executed.items() if ms >= rank(executed.values(), 0.9))
    timed = (min(cycle.due for cycle in cycles), max(cycle.due for cycle in cycles))

    def busy(ids: list[int]) -> str:
        spent = [sum(worked(validators[id], column, timed) for column in (1, 2, 3)) for id in ids]
        return f"{100 * statistics.mean(spent) / (timed[1] - timed[0]):.1f}%" if spent else ""

    for number, region in enumerate(regions):
        ours = [id for id in validators if id % len(regions) == number]
        waits = [cycle.wait for cycle in cycles if cycle.venue % len(regions) == number]
        yield [
            region,
            f"{100 * sum(last[id] for id in ours) / last.total():.0f}%",
            busy(ours),
            busy([id for id in last.elements() if id in ours][::20]),
            f"{rank(waits, 0.5):,.0f} / {max(waits):,.0f}" if waits else "",
        ]


def report(folder: Path, paths: dict[int, Path], records: list[dict[str, Any]], quorum: int) -> None:
    with ProcessPoolExecutor(4) as pool:
        loaded = pool.map(load, paths.values(), [quorum] * len(paths))
        validators = {id: it for id, it in zip(paths, loaded) if len(it.worked) > 1}
    if not validators:
        raise SystemExit(f"no log in {folder} has a timeline; set TIDEWATER_LOG=info,timeline=trace")
    scenario = records[0]["run"]["scenario"]
    liars = {id for entry in scenario.get("liars", []) for id in entry["validators"]}
    honest = {id: it for id, it in validators.items() if id not in liars}
    warm_ms = scenario["warmup_s"] * 1000
    lines = [line for record in records if record["venues"] for line in record["venues"]["lines"]]
    lines = [line for line in lines if line["kind"] == "ordinary" and line["due_ms"] >= warm_ms]
    followed = (follow(line, validators, honest) for line in lines if line["cycle_ms"] and line["last_batch"])
    cycles = sorted((cycle for cycle in followed if cycle), key=lambda cycle: cycle.wait)
    tenth = max(1, len(cycles) // 10)
    slowest = cycles[-max(1, len(cycles) // 100) :]
    groups = [cycles[len(cycles) // 2 - tenth : len(cycles) // 2 + tenth], slowest]

    print(f"{len(cycles)} of {len(lines)} timed cycles were followed through {len(honest)} honest validators.\n")
    heading = ["Ms since due: half / 90% / last machine", "Typical cycle", "Slowest 1%"]
    print(table(heading, *phase_rows(groups), *activity_rows(groups, honest)))
    onset_s = min((it["at_s"] for it in scenario.get("liars", []) + scenario.get("faults", [])), default=0)
    began = cycles[0].due - 1000 * cycles[0].at_s
    window = (began + max(warm_ms, 1000 * onset_s), max(cycle.due for cycle in cycles))
    heading = ["From the first fault or lie, if any", "Mean", "Median", "90%", "99%"]
    print(table(heading, *round_rows(honest, window)))
    heading = ["Region", "Of the last 10% to execute", "Ordering's CPU", "That of its last", "Its cycles, p50 / max"]
    regions = WORLD.read_text().splitlines()[0].split(",")[1:]
    print(table(heading, *region_rows(cycles, honest, regions)))
    rows = (
        [f"{cycle.at_s:.1f}", cycle.venue, f"{cycle.txs:,}", cycle.carrier]
        + [f"{rank(ends.values(), 0.5):,.0f}" if ends else "" for ends in list(cycle.phases.values())[1:]]
        for cycle in reversed(slowest[-8:])
    )
    phases = ["At carrier", "Leaves", "Held", "Anchor", "Votes", "Certificates", "Ordered", "Executed", "Signed"]
    print(table(["Slowest: due, s", "Venue", "Transactions", "Carrier", *phases, "Verified"], *rows))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--reduce", action="store_true")
    arguments = parser.parse_args()
    records = [json.loads(path.read_text()) for path in arguments.folder.rglob("*.record.json")]
    if not records:
        raise SystemExit(f"{arguments.folder} has no record of a run")
    size = records[0]["run"]["scenario"]["validators"]
    quorum = size - (size - 1) // 3
    paths = {int(re.findall(r"\d+", path.name)[0]): path for path in arguments.folder.rglob("validator-*")}
    if not arguments.reduce:
        return report(arguments.folder, dict(sorted(paths.items())), records, quorum)
    for path in paths.values():
        if path.suffix == ".log":
            path.with_suffix(SUMMARY).write_bytes(gzip.compress(json.dumps(vars(summarise(path, quorum))).encode()))
            path.unlink()


if __name__ == "__main__":
    main()
