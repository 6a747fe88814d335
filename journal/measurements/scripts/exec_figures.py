#!/usr/bin/env python3
"""Measures the executor with `tidewater-lab exec`, and draws the figures of journal/decisions/011-execution.md.

    cargo build --release
    journal/measurements/scripts/exec_figures.py prepare [DIR]           # writes the workloads: about 1 GB
    journal/measurements/scripts/exec_figures.py measure [DIR [GROUP...]]  # wants an idle machine
    journal/measurements/scripts/exec_figures.py plot                    # needs matplotlib
"""

import argparse
import itertools
import json
import random
import shutil
import subprocess
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from statistics import median

ROOT = Path(__file__).resolve().parents[3]
LAB = ROOT / "target/release/tidewater-lab"
FIGURES = ROOT / "journal/measurements/figures"
RESULTS = FIGURES / "exec.jsonl"

NAMED = ["standard", "short-maker"]
HOT_PERCENTS = [0, 30, 60, 100]
WORST = "chain nearly-empty sweeps opens mandates just-tolerated just-calm ambush".split()
ACCOUNTS = 20_000_000
MAKER = 0
TRANSACTIONS = 500_000

# Each group is a list of (workload, threads, block).
GROUPS = {
    "targets": 3 * [(name, threads, 5000) for name in NAMED for threads in (1, 8, 16)],
    "threads": [(name, threads, 5000) for name in NAMED for threads in (2, 4, 32)],
    "blocks": [("standard", t, block) for block in (250, 1000, 25_000, 100_000) for t in (1, 16)],
    "hot": [(f"{name}-{hot}", 16, 5000) for name in NAMED for hot in HOT_PERCENTS],
    "worst": [(name, threads, 5000) for name in WORST for threads in (1, 8, 16)],
}


def write_workload(folder, like, lines, ledger=None):
    folder.mkdir(exist_ok=True)
    shutil.copy(like / "scenario.toml", folder)
    (folder / "ledger.toml").write_text(ledger or (like / "ledger.toml").read_text())
    with open(folder / "trace.jsonl", "w") as trace:
        trace.writelines(json.dumps(line) + "\n" for line in lines)


def write_hot(base, name, percent):
    """The start of a named workload, with the market maker in `percent` of its transactions."""
    rng, lines, count = random.Random(percent), [], 0
    for text in open(base / name / "trace.jsonl"):
        lines.append(json.loads(text))
        count += len(lines[-1]["txs"])
        if count >= TRANSACTIONS:
            break
    for line in lines:
        # The first two postings of a settle move cash. Those who deal with the maker are customers.
        legs = [tx["settle"][:2] for tx in line["txs"] if "settle" in tx]
        with_maker = [leg for leg in legs if MAKER in (leg[0][0], leg[1][0])]
        customers = [account for leg in with_maker for account, _ in leg if account != MAKER]
        for tx in line["txs"] if len(set(customers)) > 1 else []:
            hot = rng.random() < percent / 100
            if "sweep" in tx:
                if hot and tx["sweep"]["from"] != MAKER:
                    tx["sweep"]["to"] = MAKER
                elif percent == 0 and tx["sweep"]["from"] == MAKER:
                    tx["sweep"]["from"] = rng.choice(customers)
            elif hot:
                tx["settle"][:2] = rng.choice(with_maker)
            else:
                for own, other in (tx["settle"][:2], tx["settle"][1::-1]):
                    while own[0] in (MAKER, other[0]):
                        own[0] = rng.choice(customers)
    write_workload(base / f"{name}-{percent}", base / name, lines)


def worst_transactions(name):
    rng = random.Random(1)
    # Among the cheapest transactions, just too few wrong guesses for repair to give up, or for the
    # executor to shorten its windows.
    spacing = 17 if name == "just-calm" else 7
    # An ambush keeps each block calm until the windows are long again.
    calm = 1100 if name == "ambush" else 0
    payers = itertools.count()

    def pay(payer, payee, amount):
        return {"settle": [[payer, -amount], [payee, amount]]}

    for n in itertools.count():
        if name == "chain":
            yield pay(n, n + 1, 1000)
        elif name == "nearly-empty":
            yield pay(*rng.sample(range(1, 200), 2), rng.randint(1, 3))
        elif name == "sweeps":
            yield {"sweep": {"from": n % 2, "to": 1 - n % 2, "keep": rng.randrange(3)}}
        elif name == "opens":
            yield {"open": {"asset": 0}}
        elif name == "mandates" and n % 2:
            yield {"mandate": {"account": rng.randrange(5000), "venue": n % 59, "allow": n % 3 > 0}}
        elif name == "mandates":
            yield pay(*rng.sample(range(5000), 2), 1)
        elif n % spacing == 0 and n % 5000 >= calm:
            payer = next(payers)
            yield pay(payer, payer + 1, 1000)
        else:
            yield {"noop": {}}


def write_worst(base, name):
    ledger = 'venues = 60\nassets = ["USD"]\n' + "".join(
        f"[[accounts]]\ncount = {count}\nasset = 0\nvenue = 0\nbalance = {balance}\n"
        for count, balance in [(1, 1000), (ACCOUNTS - 1, 2)]
    )
    source = worst_transactions(name)
    lines = (
        {"at_ms": at_ms, "venue": 0, "txs": list(itertools.islice(source, 5000))}
        for at_ms in range(TRANSACTIONS // 5000)
    )
    write_workload(base / name, base / "standard", lines, ledger)


def prepare(base):
    for name in NAMED:
        subprocess.run([LAB, "generate", name, base / name], check=True)
    with ProcessPoolExecutor(4) as pool:
        jobs = [pool.submit(write_hot, base, name, hot) for name in NAMED for hot in HOT_PERCENTS]
        jobs += [pool.submit(write_worst, base, name) for name in WORST]
        for job in jobs:
            job.result()


def load():
    return [json.loads(line) for line in open(RESULTS)] if RESULTS.exists() else []


def total(side):
    return side["execute_ns"] + side["root_ns"]


def measure(base, groups):
    rows = [row for row in load() if row["group"] not in groups]
    for group in groups:
        for workload, threads, block in GROUPS[group]:
            command = [LAB, "exec", base / workload, f"--threads={threads}", f"--block={block}"]
            report = json.loads(subprocess.check_output(command).splitlines()[-1])
            rows.append(dict(group=group, workload=workload, threads=threads, block=block, **report))
            serial, parallel = report["serial"], report["parallel"]
            print(
                f"{workload} threads={threads} block={block}:",
                f"execute {serial['execute_ns']} -> {parallel['execute_ns']} ns,",
                f"root {serial['root_ns']} -> {parallel['root_ns']} ns,",
                f"speed-up {serial['execute_ns'] / parallel['execute_ns']:.2f} alone",
                f"and {total(serial) / total(parallel):.2f} with the root,",
                f"{report['executions_per_tx']} executions, {report['serial_finish_share']} serial",
            )
    FIGURES.mkdir(exist_ok=True)
    RESULTS.write_text("".join(json.dumps(row) + "\n" for row in rows))


def draw(name, x_label, x_of, panels, log_x=True):
    """One panel of times for each (title, which rows) in `panels`. Repeats give their median."""
    from matplotlib import pyplot, rcParams

    rcParams.update({"svg.fonttype": "none", "svg.hashsalt": name})
    figure, axes = pyplot.subplots(1, len(panels), figsize=(10, 3.8), sharey=True, layout="tight")
    for axis, (title, belongs) in zip(axes, panels):
        points = defaultdict(list)
        for row in filter(belongs, load()):
            points[x_of(row)].append(row)
        xs = sorted(points)
        for side, who, style in [("serial", "reference", "--"), ("parallel", "executor", "-o")]:
            for what, colour, time in [
                ("execution and root", "tab:blue", total),
                ("execution alone", "tab:orange", lambda cost: cost["execute_ns"]),
            ]:
                ys = [median(time(row[side]) for row in points[x]) for x in xs]
                axis.plot(xs, ys, style, color=colour, label=f"{who}: {what}")
        axis.set(title=title, xlabel=x_label, xscale="log" if log_x else "linear")
        axis.set_xticks(xs, [f"{x:,}" for x in xs])
        axis.minorticks_off()
        axis.grid(alpha=0.3)
    axes[0].set(ylabel="ns for each transaction", ylim=(0, None))
    figure.legend(*axes[0].get_legend_handles_labels(), loc="lower center", ncols=2, frameon=False)
    figure.set_layout_engine("tight", rect=(0, 0.12, 1, 1))
    figure.savefig(FIGURES / f"exec-{name}.svg", metadata={"Date": None})


def plot():
    def having(**wanted):
        return lambda row: all(row[key] == value for key, value in wanted.items())

    def hot(name):
        return lambda row: row["group"] == "hot" and row["workload"].startswith(name)

    draw(
        "threads",
        "threads",
        lambda row: row["threads"],
        [(f"{name}, blocks of 5,000", having(workload=name, block=5000)) for name in NAMED],
    )
    draw(
        "blocks",
        "transactions in a block",
        lambda row: row["block"],
        [
            ("standard, 1 thread", having(workload="standard", threads=1)),
            ("standard, 16 threads", having(workload="standard", threads=16)),
        ],
    )
    draw(
        "hot",
        "% of transactions that touch the market maker",
        lambda row: int(row["workload"].rsplit("-", 1)[1]),
        [(f"{name}, 16 threads", hot(name)) for name in NAMED],
        log_x=False,
    )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("step", choices=["prepare", "measure", "plot"])
    parser.add_argument("dir", type=Path, nargs="?", default=ROOT / "target/exec-workloads")
    parser.add_argument("groups", nargs="*", help=f"any of: {', '.join(GROUPS)}")
    arguments = parser.parse_args()
    if arguments.step == "prepare":
        prepare(arguments.dir)
    elif arguments.step == "measure":
        measure(arguments.dir, arguments.groups or list(GROUPS))
    else:
        plot()
