#!/usr/bin/env python3
"""Shows where a run's cycles spent their time, phase by phase and machine by machine.

    TIDEWATER_LOG=info,timeline=trace tidewater-lab run w --out o --keep-logs
    scripts/where_time_goes.py o/logs

The folder holds every validator's log and every machine's record, at any depth. The machines' clocks
must agree to a millisecond. Only the first epoch is followed. `--reduce` replaces each log with a
summary of a tenth of its size, to copy it from another machine.
"""

import argparse
import bisect
import gzip
import json
import re
import statistics
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

WORLD = Path(__file__).parent.parent / "crates/settings/profiles/world.csv"
EVENT = re.compile(r"(\d{16}) ([a-z]+)((?: \d+)*);")
SUMMARY = ".timeline.json.gz"
# A vertex that is signed this soon after another was accepted had waited for it.
PROMPT_MS = 1.0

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


def summarise(log: Path, quorum: int) -> Validator:
    text = log.read_text(errors="replace")
    events = [(int(us) / 1000, name, rest.split()) for us, name, rest in EVENT.findall(text)]
    it = Validator(defaultdict(dict), defaultdict(list), [], {}, {})
    accepted: Counter[int] = Counter()
    syncing: list[float] = []
    last_accepted = last_sent = 0.0
    for ms, name, of in sorted(events, key=lambda event: event[0]):
        if name == "accepted":
            accepted[int(of[0])] += 1
            last_accepted = ms
            if accepted[int(of[0])] == quorum:
                it.times["quorum"][of[0]] = ms
        elif name == "signed":
            accepted[int(of[0])] += 1
            had_quorum = min(ms, max(last_sent, it.times["quorum"].get(str(int(of[0]) - 1), ms)))
            if last_sent:
                it.spans["a quorum's vertices"].append((last_sent, had_quorum))
                cause = "the leader's vertex" if ms - last_accepted < PROMPT_MS else "a timer"
                it.spans[cause].append((had_quorum, ms))
        elif name == "sent":
            last_sent = ms
            it.times[name].setdefault(of[0], ms)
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


def follow(line: dict[str, Any], validators: dict[int, Validator]) -> Cycle | None:
    """The phases of the batch that the line waited for, as its first carrier took it."""
    last = line["last_batch"]
    batch, height, due = f"{line['venue']} {last['first_nonce']}", str(last["height"]), last["due"]

    def when(name: str, of: str, among: Iterable[int] = validators) -> dict[int, float]:
        times = ((id, validators[id].times.get(name, {}).get(of)) for id in among)
        return {id: ms - due for id, ms in times if ms is not None}

    carried = when("carried", batch)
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
    for cause in ("a quorum's vertices", "the leader's vertex", "a timer"):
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
    warm_ms = records[0]["run"]["scenario"]["warmup_s"] * 1000
    lines = [line for record in records if record["venues"] for line in record["venues"]["lines"]]
    lines = [line for line in lines if line["kind"] == "ordinary" and line["due_ms"] >= warm_ms]
    followed = (follow(line, validators) for line in lines if line["cycle_ms"] and line["last_batch"])
    cycles = sorted((cycle for cycle in followed if cycle), key=lambda cycle: cycle.wait)
    tenth = max(1, len(cycles) // 10)
    slowest = cycles[-max(1, len(cycles) // 100) :]
    groups = [cycles[len(cycles) // 2 - tenth : len(cycles) // 2 + tenth], slowest]

    print(f"{len(cycles)} of {len(lines)} timed cycles were followed through {len(validators)} validators.\n")
    heading = ["Ms since due: half / 90% / last machine", "Typical cycle", "Slowest 1%"]
    print(table(heading, *phase_rows(groups), *activity_rows(groups, validators)))
    heading = ["Region", "Of the last 10% to execute", "Ordering's CPU", "That of its last", "Its cycles, p50 / max"]
    regions = WORLD.read_text().splitlines()[0].split(",")[1:]
    print(table(heading, *region_rows(cycles, validators, regions)))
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
