#!/usr/bin/env python3
"""Keeps the lab's published runs, prints their tables, and draws the plots of journal/measurements/runs-of-the-first-design.md.

    scripts/performance_figures.py add SERIES WORKLOAD SEED OUT/report.json
    scripts/performance_figures.py table SERIES
    scripts/performance_figures.py plot          # needs matplotlib
"""

import json
import sys
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
RUNS = ROOT / "journal/measurements/figures/runs.jsonl"
FIGURES = ROOT / "journal/measurements/figures"
KEPT = """passed validators timed_s offered_tps committed_tps cycle_ms worst_venue_p99_ms
longest_stall_ms unanswered cpu_us_per_tx peak_rss_mb sent_kb_s vertex_overhead_bytes
catch_up_s stages_ms result commit last_15_s_cycle_ms duplicate_share""".split()


def runs(series):
    every = map(json.loads, RUNS.read_text().splitlines())
    return [run for run in every if run["series"] == series]


def add(series, workload, seed, path):
    report = json.loads(Path(path).read_text())
    run = {"series": series, "workload": workload, "seed": int(seed)}
    run |= {key: report[key] for key in KEPT}
    run["worst_ms_each_s"] = [second["max"] for second in report["timeline"][:70]]
    with RUNS.open("a") as out:
        print(json.dumps(run), file=out)


def table(series):
    print("| Workload | Seed | Committed of offered | p50 | p99 | Max | Worst venue | Stall | µs | MB |")
    print("| --- |" + " ---: |" * 9)
    for run in runs(series):
        figures = [*run["cycle_ms"].values(), run["worst_venue_p99_ms"], run["longest_stall_ms"]]
        print(
            f"| `{run['workload']}` | {run['seed']} |",
            f"{run['committed_tps']:,.0f} of {run['offered_tps']:,.0f} |",
            *("never |" if ms is None else f"{ms:,.0f} |" for ms in figures),
            f"{run['cpu_us_per_tx']:.2f} | {run['peak_rss_mb']:.0f} |",
        )


def plot():
    import matplotlib.pyplot as plt

    plt.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "", "axes.grid": True})

    def figure(name, panels):
        fig, axes = plt.subplots(1, len(panels), figsize=(10, 3), layout="constrained", squeeze=False)
        for axis, (x_label, y_label, lines) in zip(axes[0], panels):
            for label, points in lines.items():
                axis.plot(*zip(*sorted(points)), marker=".", label=label)
            axis.set(xlabel=x_label, ylabel=y_label, ylim=(0, None))
            if len(lines) > 1:
                axis.legend()
        fig.savefig(FIGURES / f"{name}.svg", metadata={"Date": None})

    def waits(series, x):
        return {p: [(x(run), run["cycle_ms"][p]) for run in runs(series)] for p in ("p99", "p50")}

    def offered(run):
        return run["offered_tps"] / 1000

    committed = [(offered(run), run["committed_tps"] / 1000) for run in runs("load")]
    figure("load", [
        ("offered, thousand tx/s", "cycle time, ms", waits("load", offered)),
        ("offered, thousand tx/s", "committed, thousand tx/s", {"": committed}),
    ])

    def by_second(run):
        return [(s, ms) for s, ms in enumerate(run["worst_ms_each_s"]) if ms]

    first_seed = runs("one machine")[0]["seed"]
    faults = {r["workload"]: by_second(r) for r in runs("one machine") if r["seed"] == first_seed}
    figure("faults", [("second in which the cycle was due", "worst cycle, ms", faults)])

    def by_size(key):
        return {"": [(run["validators"], run[key]) for run in runs("size")]}

    figure("size", [
        ("validators", "CPU, µs a transaction", by_size("cpu_us_per_tx")),
        ("validators", "sent by each, kB/s", by_size("sent_kb_s")),
        ("validators", "cycle time, ms", waits("size", lambda run: run["validators"])),
    ])


if __name__ == "__main__":
    commands = {"add": add, "table": table, "plot": plot}
    if len(sys.argv) < 2 or sys.argv[1] not in commands:
        sys.exit(__doc__)
    commands[sys.argv[1]](*sys.argv[2:])
