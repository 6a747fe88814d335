#!/usr/bin/env python3
"""Runs one workload at 150 validators under `perf`, and prints its figures and where the CPU went.

usage: profile_run.py PROGRAMS NAME SEED [FLAGS OF generate]
"""

import json
import re
import subprocess
import sys
import tempfile
from collections import Counter


def output(*command: str) -> str:
    return subprocess.run(command, capture_output=True, text=True, check=False).stdout


def module_of(symbol: str) -> str:
    if symbol.startswith("[k]"):
        return "kernel"
    if found := re.search(r"tidewater_(\w+(::[a-z_]+){0,2})", symbol):
        return found[1].replace("::", ".")
    return re.split(r"::|_", symbol[4:].lstrip("<_&"))[0][:12]


def main(programs: str, name: str, seed: str, *flags: str) -> None:
    lab = f"{programs}/tidewater-lab"
    with tempfile.TemporaryDirectory(dir=".") as folder:
        work, data = f"{folder}/w", f"{folder}/perf.data"
        output(lab, "generate", name, work, "--network=internet", "--seed", seed, *flags)
        perf = ["perf", "record", "-q", "-F49", "-ecpu-clock", "-o", data]
        if subprocess.run([*perf, "true"], check=False).returncode:
            perf = []
        report = json.loads(output(*perf, lab, "run", work, "--out", f"{folder}/o").splitlines()[-1])
        samples = output("perf", "report", "-i", data, "-q", "-t|", "-Fsample,comm,sym")
    threads, modules, symbols = Counter(), Counter(), Counter()
    for line in samples.splitlines():
        if line.count("|") >= 2:
            count, thread, symbol = (field.strip() for field in line.split("|", 2))
            threads[thread] += int(count)
            if thread == "ordering":
                modules[module_of(symbol)] += int(count)
                symbols[re.sub(r"[a-z_0-9]+::|[<> ]", "", symbol[4:])[-24:]] += int(count)
    for counts, most in ((symbols, 18), (modules, 30), (threads, 8)):
        print(*(f"{key} {count / 49:.0f}" for key, count in counts.most_common(most)), sep=",")
    keys = "passed cycle_ms committed_tps cpu_us_per_tx sent_kb_s disk_kb_s duplicate_share terms"
    print(name, seed, *flags, *(report.get(key) for key in keys.split()), report["cpu_cores"])


if __name__ == "__main__":
    main(*sys.argv[1:])
