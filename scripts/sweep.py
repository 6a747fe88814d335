#!/usr/bin/env python3
"""Runs a long sweep of the simulator, and can be stopped and started again.

    scripts/build_simulator.sh
    scripts/sweep.py target/sweep-1                                       # 20,000 seeds at 4 to 31
    scripts/sweep.py target/sweep-2 --validators 150 --seeds 50 --jobs 4  # mind the memory

A seed's cost grows with about the square of the committee, and it takes fewer accidents to break a
small one. So each size gets seeds in inverse proportion to it, unless `--evenly` is given. One seed
in ten has `--rigour cargo`. The sizes are mixed, so a sweep that is cut short is a fair sample.

The folder keeps a copy of the program and a line for each run. Give the same folder to go on, or to
see the summary with `--stop-after-s 0`. It exits with 0 only if every seed has run and passed.
"""

import argparse
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor, as_completed
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent


def draw(options):
    """The size, first seed, count of seeds and rigour of each run. More seeds only add to the list."""
    first, _, last = options.validators.partition("..=")
    sizes = range(int(first), int(last or first) + 1)
    weights = [1 if options.evenly else 1 / size for size in sizes]
    # Short seeds share a process, since the kernel takes a tenth of one to clear its memory.
    step, end = 10 if sizes[-1] <= 31 else 1, options.first_seed + options.seeds
    for seed in range(options.first_seed, end, step):
        size = random.Random(seed).choices(sizes, weights)[0]
        yield size, seed, min(step, end - seed), "cargo" if seed // step % 10 == 9 else "epochs"


def play(program, run):
    """What came of one run, or None if it was stopped from outside."""
    size, seed, count, rigour = run
    arguments = f"--validators {size} --seeds {seed}..{seed + count} --rigour {rigour}"
    command = [program, "sim", *arguments.split(), "--threads", "1"]
    env = {"MIMALLOC_PURGE_DELAY": "-1" if count > 1 else "1000", **os.environ}
    with subprocess.Popen(command, env=env, text=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT) as child:
        output = child.stdout.read()
        _, status, usage = os.wait4(child.pid, 0)
        child.returncode = os.waitstatus_to_exitcode(status)
    if -child.returncode in (signal.SIGINT, signal.SIGTERM):
        return None
    if child.returncode in (0, 1):
        summary = json.loads(output.splitlines()[-1])
    else:
        death = {"replay": arguments, "promise": f"exit {child.returncode}", "evidence": output[-300:]}
        summary = {"violations": [death], "near_misses": []}
    return {"run": run, "cpu_s": usage.ru_utime + usage.ru_stime, "peak_mb": usage.ru_maxrss // 1024, **summary}


def print_failures(result):
    for failure in result["violations"]:
        print("FAILED sim {replay}: {promise}: {evidence}".format(**failure), flush=True)


def totals(results):
    """The seeds, the failures and the CPU seconds."""
    return (
        sum(result["run"][2] for result in results),
        sum(len(result["violations"]) for result in results),
        sum(result["cpu_s"] for result in results),
    )


def summarise(results, planned):
    print("validators  seeds  failed  CPU s a seed  most MB")
    for size in sorted({result["run"][0] for result in results}):
        own = [result for result in results if result["run"][0] == size]
        seeds, failed, cpu_s = totals(own)
        print(f"{size:10} {seeds:6} {failed:7} {cpu_s / seeds:13.2f} {max(one['peak_mb'] for one in own):8}")
    near = [miss for result in results for miss in result["near_misses"]]
    for miss in sorted(near, key=lambda miss: -miss["share"])[:10]:
        print("near   sim {replay}: {share:.0%} of its bound".format(**miss))
    for result in results:
        print_failures(result)
    seeds, failed, cpu_s = totals(results)
    print(f"{seeds} of {planned} seeds in {cpu_s / 3600:.2f} core-hours:", end=" ")
    print(f"{failed} failed, and {len(near)} took over two thirds of their bound")
    return not failed and seeds == planned


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--program", type=Path, default=ROOT / "target/simulator", help="copied at the first start")
    parser.add_argument("--validators", default="4..=31", help="one size, or A..=B")
    parser.add_argument("--seeds", type=int, default=20_000, help="how many")
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--evenly", action="store_true", help="as many seeds at one size as at another")
    parser.add_argument("--jobs", type=int, default=os.cpu_count(), help="how many to run at once")
    parser.add_argument("--stop-after-s", type=float, default=float("inf"), help="start no run after this")
    options = parser.parse_args()

    options.folder.mkdir(parents=True, exist_ok=True)
    program, record = options.folder.resolve() / "simulator", options.folder / "runs.jsonl"
    if not program.exists():
        shutil.copy(options.program, program)
    known = [json.loads(line) for line in record.read_text().splitlines()] if record.exists() else []
    known = {tuple(result["run"]): result for result in known}
    runs, deadline = list(draw(options)), time.monotonic() + options.stop_after_s

    def play_in_time(run):
        return play(program, run) if time.monotonic() < deadline else None

    def stop(*_):
        nonlocal deadline
        deadline = 0

    signal.signal(signal.SIGINT, stop)
    signal.signal(signal.SIGTERM, stop)
    with ThreadPoolExecutor(options.jobs) as pool, record.open("a", buffering=1) as lines:
        started = [pool.submit(play_in_time, run) for run in runs if run not in known]
        for result in filter(None, (one.result() for one in as_completed(started))):
            known[result["run"]] = result
            lines.write(json.dumps(result) + "\n")
            print_failures(result)
            if len(known) % 100 == 0:
                print(f"{len(known) / len(runs):.0%} done", file=sys.stderr)
    sys.exit(not summarise([known[run] for run in runs if run in known], options.seeds))


if __name__ == "__main__":
    main()
