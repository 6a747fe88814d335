"""Checks that a cycle is paid exactly once for its id, while venues are killed and validators fail.

    python once.py PROGRAMS DIR SEED    # needs the Python package; DIR must be new

Each cycle pays an account of its own, so the final balances say how often each was paid. The command
and the Python library take turns on each journal. Every run is recorded in DIR/record.jsonl.
"""

import asyncio
import json
import os
import random
import select
import shutil
import signal
import subprocess
import sys
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

from tidewater import Client, Genesis, Key, Settle, Venue, nonces_of

VALIDATORS, FAULTY, VENUES, ACCOUNTS, BALANCE = 10, 3, 8, 2000, 10**9
PATIENCE_S = 180


async def settle_by_library(genesis, key, journal, name, payer, payee, payments, ordered):
    async with Client(Genesis.load(genesis)) as client:
        with Venue(client, Key.load(key), journal) as venue:
            cycle = [Settle({int(payer): -1, int(payee): 1})] * int(payments)
            receipts = await venue.settle(name, cycle, ordered=ordered == "True")
    batches = [
        {"height": r.header.height, "first_nonce": r.result.nonces.start, "first_position": r.result.first_position}
        for r in receipts
    ]
    print(json.dumps({"batches": batches}))


class Validators:
    def __init__(self, folder, rng):
        self.folder, self.rng = folder, rng
        described = json.loads((folder / "localnet.json").read_text())["validators"]
        self.commands = [one["command"] for one in described]
        self.pids = [one["pid"] for one in described]
        self.started, self.dying = [], []

    def signal(self, victims, number):
        for v in victims:
            if number == signal.SIGKILL:
                self.dying.append(os.pidfd_open(self.pids[v]))
            os.kill(self.pids[v], number)

    def bury(self):
        """A killed process holds its folder's lock until its last thread has gone, which a sync can delay."""
        while self.dying:
            assert select.select(self.dying[-1:], [], [], PATIENCE_S)[0], "a killed validator did not end"
            os.close(self.dying.pop())

    def start(self, victims):
        self.bury()
        for v in victims:
            with open(self.folder / f"again-{v}.log", "a") as log:
                self.started.append(subprocess.Popen(self.commands[v], stderr=log))
            self.pids[v] = self.started[-1].pid

    def suffer(self, harm, count, seconds):
        victims = self.rng.sample(range(VALIDATORS), count)
        print(f"{harm} {victims} for {seconds} s", flush=True)
        self.signal(victims, signal.SIGSTOP if harm == "pause" else signal.SIGKILL)
        time.sleep(seconds)
        if harm == "pause":
            return self.signal(victims, signal.SIGCONT)
        if harm == "wipe":
            self.bury()
            for v in victims:
                shutil.rmtree(data := Path(self.commands[v][-1]).with_name("data"))
                data.mkdir()
        if harm == "lie":
            (cue := self.folder / "lies.cue").write_text(str(int(time.time() * 1000)))
            for v, lie in zip(victims, ["forge", "censor", "withhold-parcels"], strict=True):
                program, _, *config = self.commands[v]
                script = ["--behaviour", lie, "--from-file", cue, "--tally", self.folder / f"tally-{v}.json"]
                self.commands[v] = [f"{program}-lab", "liar", *script, *config]
        self.start(victims)

    def play(self):
        # A batch has no deadline, so it must outlast the long outages.
        for fault in [
            ("kill", FAULTY, 4), ("pause", FAULTY, 6), ("kill", VALIDATORS, 1), ("pause", FAULTY + 1, 23),
            ("kill", FAULTY + 1, 3), ("kill", VALIDATORS, 23), ("wipe", FAULTY, 2), ("kill", 0, 5),
            ("kill", VALIDATORS, 0.5), ("lie", FAULTY, 5), ("pause", 1, 23), ("kill", VALIDATORS, 0.5),
        ]:  # fmt: skip
            time.sleep(self.rng.uniform(5, 8))
            self.suffer(*fault)
        time.sleep(5)


class Desk:
    def __init__(self, program, folder, venue, seed):
        self.program, self.folder, self.venue = program, folder, venue
        self.rng = random.Random(f"{seed}/{venue}")
        self.cycles, self.runs = [], []
        self.payer = venue * ACCOUNTS

    def command(self, cycle, by):
        payments, ordered = self.cycles[cycle]
        genesis, key = self.folder / "net/genesis.toml", self.folder / f"net/venues/venue-{self.venue}.key"
        journal, payee = self.folder / f"journal-{self.venue}", self.payer + 1 + cycle
        if by == "library":
            return [sys.executable, __file__, "settle", genesis, key, journal, cycle, self.payer, payee, payments, ordered]
        file = self.folder / f"cycle-{self.venue}"
        file.write_text(f'{{"settle": [[{self.payer}, -1], [{payee}, 1]]}}\n' * payments)
        flags = ["--json", "--timeout", PATIENCE_S] + ["--unordered"] * (not ordered)
        return [self.program, "submit", file, "--genesis", genesis, "--key", key, "--journal", journal, "--id", cycle, *flags]

    def run(self, cycle, patience_s=None, by=None):
        by = by or self.rng.choice(["command", "command", "library"])
        limit = patience_s or self.rng.uniform(0, self.rng.choice([0.05, 0.5, 0.5, 1.5])) + 0.25 * (by == "library")
        began = time.time()
        child = subprocess.Popen([*map(str, self.command(cycle, by))], stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
        try:
            output, errors = child.communicate(timeout=limit)
        except subprocess.TimeoutExpired:
            child.kill()
            output, errors = child.communicate()
        run = dict(venue=self.venue, cycle=cycle, by=by, began=began, ended=time.time(), code=child.returncode)
        if child.returncode == 0:
            report = json.loads(output)
            places = [[int(b[key]) for key in ("first_nonce", "height", "first_position")] for b in report["batches"]]
            run.update(run=report.get("run"), places=places)
        elif child.returncode != -signal.SIGKILL or patience_s:
            run.update(error=(output[-400:] + errors[-400:]) or "no answer")
        self.runs.append(run)
        return child.returncode == 0

    def trade(self, over):
        unfinished = []
        while not over.is_set():
            if len(unfinished) < 4 and len(self.cycles) < ACCOUNTS - 1:
                unfinished.append(len(self.cycles))
                self.cycles.append((self.rng.choice([1, 300, 1100, 2500]), self.rng.random() < 0.4))
            cycle = self.rng.choice(unfinished or [0])
            if self.run(cycle) and unfinished:
                unfinished.remove(cycle)
        for cycle in range(len(self.cycles)):
            self.run(cycle, PATIENCE_S, "command")


async def judge(genesis, desks):
    broken, logged = [], {}
    top = max(place[1] for desk in desks for run in desk.runs for place in run.get("places", []))
    async with Client(genesis, min_height=top) as client:
        for desk in desks:
            total = sum(payments for payments, _ in desk.cycles)
            if (used := (await client.nonces(desk.venue)).used) != (range(nonces_of(len(desk.cycles)).start),):
                broken.append(f"venue {desk.venue} used {used} for {len(desk.cycles)} cycles")
            for number, due in enumerate([-total] + [payments for payments, _ in desk.cycles]):
                if (paid := (await client.account(desk.payer + number, at_least=top)).account.balance - BALANCE) != due:
                    broken.append(f"account {desk.payer + number} got {paid} of {due}")
            for run in desk.runs:
                if "error" in run:
                    broken.append(f"a run failed: {run}")
                for nonce, *place in run.get("places", []):
                    if (desk.venue, nonce) not in logged:
                        receipt = await client.lookup(desk.venue, nonce)
                        logged[desk.venue, nonce] = [receipt.header.height, receipt.result.first_position]
                    if logged[desk.venue, nonce] != place:
                        broken.append(f"a receipt moved: {run}")
                if "places" in run and desk.cycles[run["cycle"]][1] and run["places"] != sorted(run["places"], key=lambda p: p[2]):
                    broken.append(f"an ordered cycle is out of order: {run}")
    return broken


@contextmanager
def localnet(program, folder, seed, kind=Validators):
    """Starts the chain in a new folder, and ends every validator afterwards."""
    folder.mkdir()
    ranges = ", ".join(f"{{ count = {ACCOUNTS}, asset = 0, venue = {v}, balance = {BALANCE} }}" for v in range(VENUES))
    (folder / "ledger.toml").write_text(f"venues = {VENUES}\nassets = ['USD']\naccounts = [{ranges}]")
    options = ["--validators", str(VALIDATORS), "--dir", folder / "net", "--ledger", folder / "ledger.toml"]
    launcher, validators = subprocess.Popen([program, "localnet", *options, "--network", "internet"]), None
    try:
        while not (folder / "net/localnet.json").exists():
            assert launcher.poll() is None, "the network did not start"
            time.sleep(0.1)
        yield (validators := kind(folder / "net", random.Random(seed)))
    finally:
        for process in [launcher, *(validators.started if validators else [])]:
            process.terminate()
            process.wait()


def main(programs, folder, seed):
    program, folder = Path(programs, "tidewater").resolve(), Path(folder).resolve()
    with localnet(program, folder, seed) as validators:
        over = threading.Event()
        desks = [Desk(program, folder, venue, seed) for venue in range(VENUES)]
        with ThreadPoolExecutor(VENUES) as threads:
            trading = [threads.submit(desk.trade, over) for desk in desks]
            try:
                validators.play()
            finally:
                over.set()
        runs = [run for desk in desks for run in desk.runs]
        (folder / "record.jsonl").write_text("".join(json.dumps(run) + "\n" for run in runs))
        for desk in trading:
            desk.result()
        print(sum(len(desk.cycles) for desk in desks), "cycles of", sum(c[0] for d in desks for c in d.cycles), "payments")
        print(Counter((run["by"], run["code"], run.get("run")) for run in runs), flush=True)
        broken = asyncio.run(judge(Genesis.load(folder / "net/genesis.toml"), desks))
        lies = [json.loads(file.read_text())["lies"] for file in folder.glob("net/tally-*.json")]
        print(lies, "lies")
        if len(lies) < FAULTY or not any(lies):
            broken.append("a liar never started, or none told a lie")
        print("\n".join(broken) or "every cycle was paid exactly once, and no receipt moved")
        return bool(broken)


if __name__ == "__main__":
    sys.exit(asyncio.run(settle_by_library(*sys.argv[2:])) if sys.argv[1] == "settle" else main(*sys.argv[1:]))
