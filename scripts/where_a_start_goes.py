#!/usr/bin/env python3
"""Restarts validators under load, and prints how long each part of a start took.

usage: where_a_start_goes.py PROGRAMS VALIDATORS SECONDS [FLAGS OF generate] [-- FLAGS OF run]

Validator 0 dies for good, so that some peer is always silent. Three others have two cores each,
and are killed in turn for 2 s. The rest share the remaining cores. LOGS=FOLDER keeps the logs,
EVERY=S sets the time between kills, and FIRST=S that of the first.
"""

import json
import os
import re
import shutil
import statistics
import subprocess
import sys
import tempfile
from datetime import datetime
from pathlib import Path

AWAY_S = 2
# The first line of the log that shows each step to be over.
STEPS = {
    "settings": "read the settings",
    "survey": "surveyed the folder",
    "state": "loaded the state",
    "replay": "replayed the log",
    "folder": "opened the folder",
    "started": ": started ",
    "first link": ": connected ",
    "answers": "start waits|cleared to sign",
    "first height": ": certified ",
    "cleared": "cleared to sign",
    "first vertex": ": sent ",
    "votes": None,
}


def time_of(line: str) -> float:
    return datetime.fromisoformat(line.split()[0].rstrip("Z")).timestamp()


def starts_in(log: Path) -> list[list[str]]:
    starts: list[list[str]] = []
    for line in log.read_text().splitlines():
        if line.endswith("node: starting"):
            starts.append([])
        if starts and re.match(r"\d{4}-", line):
            starts[-1].append(line)
    return starts


def rounds_in(lines: list[str], event: str) -> list[tuple[int, float]]:
    found = (re.search(f": {event} round=(\\d+)", line) for line in lines)
    return [(int(it[1]), time_of(it.string)) for it in found if it]


def steps_of(lines: list[str], quorums: dict[int, float]) -> dict[str, float]:
    """A vertex counts as a vote if it leaves before a bystander has a quorum in the next round."""
    ended = {}
    for step, pattern in STEPS.items():
        if line := next((it for it in lines if pattern and re.search(pattern, it)), None):
            ended[step] = time_of(line)
    timely = (at for number, at in rounds_in(lines, "sent") if at < quorums.get(number + 1, 0))
    ended["votes"] = next(timely, float("inf"))
    return {step: at - time_of(lines[0]) for step, at in ended.items()}


def write_program(path: Path, programs: Path, victims: list[int], bystander: int) -> None:
    cores = sorted(os.sched_getaffinity(0))
    shared = ",".join(map(str, cores[2 * len(victims) :]))
    lines = ["#!/bin/sh", 'case "$*" in']
    for place, victim in enumerate(victims):
        own = f"taskset -c {cores[2 * place]},{cores[2 * place + 1]} {programs}/tidewater"
        lines.append(f'*validator-{victim}/*) TIDEWATER_LOG=debug exec {own} "$@";;')
    lines.append(f"*validator-{bystander}/*) export TIDEWATER_LOG=debug;;")
    lines += ["esac", f'exec taskset -c {shared} {programs}/tidewater "$@"', ""]
    path.write_text("\n".join(lines))
    path.chmod(0o755)


def main(folder: str, size: str, seconds: str, *flags: str) -> None:
    programs, count = Path(folder).absolute(), int(size)
    cut = flags.index("--") if "--" in flags else len(flags)
    victims, bystander = [2, count // 2, count - 1], 1
    with tempfile.TemporaryDirectory(dir=".") as name:
        workload, out, node = (Path(name, part).absolute() for part in ("w", "o", "node"))
        lab = programs / "tidewater-lab"
        generate = [f"--validators={count}", f"--seconds={seconds}", "--private", *flags[:cut]]
        subprocess.run([lab, "generate", "standard", workload, "--network=internet", *generate], check=True)
        faults = [(5, "kill", 0)]
        kills = range(int(os.getenv("FIRST", "12")), int(seconds) - 8, int(os.getenv("EVERY", "5")))
        for turn, at in enumerate(kills):
            faults += [(at, "kill", victims[turn % 3]), (at + AWAY_S, "restart", victims[turn % 3])]
        with (workload / "scenario.toml").open("a") as scenario:
            for at, action, validator in faults:
                scenario.write(f'\n[[faults]]\nat_s = {at}\naction = "{action}"\nvalidators = [{validator}]\n')
        write_program(node, programs, victims, bystander)
        run = [f"--out={out}", "--keep-logs", f"--node-program={node}"]
        run += ["--node-set=execution_threads=1", *flags[cut + 1 :]]
        said = subprocess.run([lab, "run", workload, *run], capture_output=True, text=True, check=False)
        if not (out / "report.json").exists():
            sys.exit(said.stderr[-1000:])
        if kept := os.getenv("LOGS"):
            shutil.copytree(out / "logs", kept, dirs_exist_ok=True)
        report = json.loads((out / "report.json").read_text())
        logs = {it: starts_in(out / "logs" / f"validator-{it}.log") for it in [bystander, *victims]}
    quorums = dict(rounds_in(logs[bystander][0], "quorum"))
    restarts = sorted((lines for it in victims for lines in logs[it][1:]), key=lambda it: it[0])
    rows = [steps_of(lines, quorums) for lines in restarts]
    print(report["result"], report["violations"], "cycles", report["cycle_ms"], "MB", report["peak_rss_mb"])
    print("Seconds from the start until each step was over: the median, the worst, and each start")
    for step in STEPS:
        times = [row.get(step, float("inf")) for row in rows]
        print(f"{step:12} {statistics.median(times):5.2f} {max(times):5.2f} |", *(f"{it:.1f}" for it in times))


if __name__ == "__main__":
    main(*sys.argv[1:])
