#!/usr/bin/env python3
"""Compares builds of `tidewater-lab` against crashes and liars in the simulator, on the same seeds.

    scripts/compare_liars.py RESULTS old=PATH new=PATH --validators 31 --seeds 100..103

Each run's line is kept in the folder RESULTS, and is not run again. It prints a table in Markdown:
the cycles' p99, the longest cycle and the longest gap between heights, in seconds. The p99 is the
mean over the seeds, and the others are the worst.
"""

import argparse
import json
import subprocess
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from statistics import mean
from typing import Any

CRASHES = ["crash", "dark-regions"]
LIARS = ["spoil", "seesaw", "cordon", "split", "withhold", "hollow", "usurp", "usurp-dangling", "all-liars"]
# The faults begin once the first leaders have been reviewed, which would unseat liars for nothing.
SETTINGS = ["--rate", "300", "--scaled", "--seconds", "18", "--fault-at-s", "9"]
LEADERS = {"honest": "--without-leader", "faulty": "--with-leader"}


@dataclass(frozen=True)
class Run:
    build: str
    program: str
    workload: str
    leaders: str
    validators: int
    seed: int

    def figures(self, results: Path) -> dict[str, Any]:
        path = results / f"{self.build}-{self.workload}-{self.leaders}-{self.validators}-{self.seed}.json"
        if not path.exists():
            command = [self.program, "measure", self.workload, *SETTINGS]
            command += ["--validators", str(self.validators), "--seeds", str(self.seed)]
            command += [LEADERS[self.leaders]] if self.workload != "standard" else []
            done = subprocess.run(command, capture_output=True, text=True, check=False)
            if not done.stdout:
                raise SystemExit(f"{' '.join(command)} failed:\n{done.stderr}")
            path.write_text(done.stdout)
        figures: dict[str, Any] = json.loads(path.read_text())
        return figures


def cell(runs: list[dict[str, Any]]) -> str:
    p99 = mean(run["cycle_ms"]["p99"] for run in runs)
    cycle, gap = max(run["cycle_ms"]["max"] for run in runs), max(run["longest_gap_ms"] for run in runs)
    notes = " (cut off)" * any(run["unanswered"] for run in runs) + " BROKEN" * any(run["violation"] for run in runs)
    return f"{p99 / 1000:.2f} / {cycle / 1000:.1f} / {gap / 1000:.1f}{notes}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("results", type=Path)
    parser.add_argument("builds", nargs="+", metavar="NAME=PATH")
    parser.add_argument("--validators", type=int, default=31)
    parser.add_argument("--seeds", default="0..1", metavar="A..B")
    parser.add_argument("--workloads", nargs="+", default=["standard", *CRASHES, *LIARS])
    parser.add_argument("--leaders", nargs="+", choices=list(LEADERS), default=list(LEADERS))
    parser.add_argument("--threads", type=int, default=4)
    options = parser.parse_args()
    options.results.mkdir(parents=True, exist_ok=True)
    builds = dict(build.split("=", 1) for build in options.builds)
    seeds = range(*map(int, options.seeds.split("..")))
    rows = [(name, who) for who in options.leaders for name in options.workloads if (name, who) != ("standard", "faulty")]

    def runs_of(build: str, row: tuple[str, str]) -> list[Run]:
        return [Run(build, builds[build], *row, options.validators, seed) for seed in seeds]

    runs = [run for row in rows for build in builds for run in runs_of(build, row)]
    with ThreadPoolExecutor(options.threads) as pool:
        figures = dict(zip(runs, pool.map(lambda run: run.figures(options.results), runs)))
    print("| Workload | Primaries |", " | ".join(builds), "|")
    print("| --- | --- |" + " --- |" * len(builds))
    for row in rows:
        cells = [cell([figures[run] for run in runs_of(build, row)]) for build in builds]
        print(f"| `{row[0]}` | {row[1]} |", " | ".join(cells), "|")


if __name__ == "__main__":
    main()
