#!/usr/bin/env python3
"""Runs a workload with each validator on cores of its own, and prints the rate and each thread's CPU.

usage: rate_run.py PROGRAMS WORKLOAD CORES_EACH [FLAGS OF run]

The venues get the remaining cores. With 0 cores each, everything shares all of them.
"""

import json
import os
import re
import subprocess
import sys
import tempfile
import time
import tomllib
from collections import Counter
from contextlib import suppress
from pathlib import Path


def read_threads(pids: Path, threads: dict[Path, tuple[str, int]]) -> None:
    """Notes each live thread's name, and its nanoseconds on a core so far."""
    for pid in pids.read_text().split():
        with suppress(OSError, IndexError):
            for task in Path(f"/proc/{pid}/task").iterdir():
                name = re.sub(r"-\d+$", "", (task / "comm").read_text().strip())
                threads[task] = name, int((task / "schedstat").read_text().split()[0])


def main(programs: str, workload: str, cores_each: str, *flags: str) -> None:
    validators = tomllib.loads(Path(workload, "scenario.toml").read_text())["validators"]
    each = int(cores_each)
    with tempfile.TemporaryDirectory(dir=".") as name:
        node, pids, out, log = (Path(name, part).absolute() for part in ("node", "pids", "o", "log"))
        number = "$(echo \"$*\" | grep -o 'validator-[0-9]*' | tail -1 | cut -d- -f2)"
        pin = f"taskset -c $((n * {each}))-$((n * {each} + {each - 1}))" if each else ""
        program = Path(programs, "tidewater").absolute()
        node.write_text(f'#!/bin/sh\nn={number}\necho $$ >> {pids}\nexec {pin} {program} "$@"\n')
        node.chmod(0o755)
        pids.touch()
        command = ["taskset", "-c", f"{validators * each}-{os.cpu_count() - 1}"]
        command += [f"{programs}/tidewater-lab", "run", workload, f"--out={out}", f"--node-program={node}"]
        command += [f"--node-set=execution_threads={max(1, each - 1)}", "--patience-s=15", *flags]
        threads: dict[Path, tuple[str, int]] = {}
        with log.open("w") as said, subprocess.Popen(command, stdout=said, stderr=said) as lab:
            while lab.poll() is None:
                time.sleep(max(0.5, validators / 50))
                read_threads(pids, threads)
        if not (out / "report.json").exists():
            sys.exit(log.read_text()[-1000:])
        report = json.loads((out / "report.json").read_text())
    work = validators * max(1, sum(second["committed"] for second in report["timeline"]))
    by_name: Counter[str] = Counter()
    for thread, nanos in threads.values():
        by_name[thread] += nanos
    waits = ("/".join(f"{ms or 0:.0f}" for ms in report[key].values()) for key in ("cycle_ms", "small_venues_cycle_ms"))
    figures = (f"{key} {report[key]}" for key in ("committed_tps", "duplicate_share", "peak_rss_mb"))
    print(report["result"], *figures, "rounds", report["per_second"].get("rounds"), "cycles", *waits)
    print("  ns/tx:", *(f"{thread} {nanos // work}" for thread, nanos in by_name.most_common(7)))


if __name__ == "__main__":
    main(*sys.argv[1:])
