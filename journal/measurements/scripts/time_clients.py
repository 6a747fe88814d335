#!/usr/bin/env python3
"""Times the command, the gateway and the Python package on the same work, and then the other commands.

    journal/measurements/scripts/time_clients.py PROGRAMS [TRANSACTIONS [ACCOUNTS]]

Run it with a Python that has the package. It starts four validators on loopback. The three take turns, every
answer is checked, and each line has the least, median and most seconds.
"""

import asyncio
import contextlib
import itertools
import json
import os
import random
import statistics
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections import defaultdict
from pathlib import Path

from tidewater import Client, Genesis, Key, Ok, Settle, Venue

PROGRAM = Path(sys.argv[1]).resolve() / "tidewater"
SIZE = int(sys.argv[2]) if sys.argv[2:] else 100_000
ACCOUNTS = int(sys.argv[3]) if sys.argv[3:] else 1_000_000
RUNS = 5
KEY = "venues/venue-0.key"
times: dict[str, list[float]] = defaultdict(list)


@contextlib.contextmanager
def timed(name: str):
    began = time.perf_counter()
    yield
    times[name].append(time.perf_counter() - began)


@contextlib.contextmanager
def running(words: str):
    """Gives the first line that the command prints, which says that it is ready."""
    with subprocess.Popen([PROGRAM, *words.split()], stdout=subprocess.PIPE, text=True) as child:
        try:
            yield child.stdout.readline()
        finally:
            child.terminate()


def command(name: str, words: str) -> bytes:
    with open("printed", "wb") as out, timed(name):
        subprocess.run([PROGRAM, *words.split()], stdout=out, check=True)
    return Path("printed").read_bytes()


def call(url: str, body: bytes | None = None) -> bytes:
    headers = {"Authorization": f"Bearer {Path('gateway.token').read_text().strip()}"}
    request = urllib.request.Request(url, body, headers, method="PUT" if body else "GET")
    return urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request).read()


def new_cycle() -> list[Settle]:
    """Also writes it to `cycle`. A few accounts are far busier than the rest."""
    half, lines = ACCOUNTS // 2, []
    for _ in range(SIZE):
        payer, payee = (side + int(half ** random.random()) - 1 for side in (0, half))
        amount, ref = random.randint(1, 9999), f"T-{random.getrandbits(32)}"
        lines.append({"settle": [[payer, -amount], [payee, amount]], "ref": ref})
    Path("cycle").write_text("\n".join(map(json.dumps, lines)))
    return [Settle(dict(line["settle"]), ref=line["ref"]) for line in lines]


async def settle(venue: Venue, gateway: str) -> None:
    ids = itertools.count(1)
    for _, (job, nets) in itertools.product(range(RUNS), [("settle", False), ("net", True)]):
        trades = new_cycle()
        words = f"submit cycle --key {KEY} --journal command --id {next(ids)} --json" + " --net" * nets
        assert json.loads(command(f"{job}: command", words))["failures"] == []
        with timed(f"{job}: gateway"):
            answer = call(f"{gateway}/cycles/{next(ids)}" + "?net=true" * nets, Path("cycle").read_bytes())
        assert json.loads(answer)["failures"] == []
        with timed(f"{job}: Python"):
            done = await (venue.net if nets else venue.settle)(next(ids), trades)
        outcomes = done.outcomes if nets else [one for it in done for one in it.result.outcomes]
        assert sum(isinstance(one, Ok) for one in outcomes) == SIZE


async def read(client: Client, gateway: str) -> None:
    for _ in range(3):
        count = command("statement: command", f"statement 0 --json --key {KEY}").count(b"\n") - 1
        pages, cursor = [], "0"
        with timed("statement: gateway"):
            while cursor:
                pages.append(page := call(f"{gateway}/events?after={cursor}"))
                # The events are not parsed, as the command's lines are not.
                rest = json.loads(page[: page.index(b"[") + 1] + page[page.rindex(b"]") :])
                cursor = rest["more"] and rest["cursor"]
        assert sum(page.count(b'"movement"') for page in pages) == count
        with timed("statement: Python"):
            heights = client.statement(0, after=0, until=(await client.latest()).height)
            assert sum([len(moved) async for _, moved in heights]) == count
    print(f"{SIZE} transactions a cycle, {ACCOUNTS} accounts, {count} movements")


def others() -> None:
    for words in [
        "status",
        "account 0",
        f"accounts 0-{min(ACCOUNTS, 65_536) - 1} --json",
        f"paid --key {KEY} --journal new --id 1 --json",
        f"submit cycle --key {KEY} --journal new --id 1000",
        f"index --until now --key {KEY}",
        "books statement 0 --csv",
        "books statement 0 --camt053",
        "books balances 0 --csv",
        f"books verify 0 --key {KEY}",
        f"history export history --until now --key {KEY}",
        "audit --history history",
        f"audit --validator 0 --key {KEY}",
        f"export-accounts exported.csv --validator 0 --key {KEY}",
        "genesis confirm genesis.toml",
    ]:
        command(words, words)


async def main() -> None:
    accounts = f"{{ count = {ACCOUNTS}, asset = 0, venue = 0, balance = {10**12} }}"
    Path("ledger.toml").write_text(f"venues = 1\nassets = ['USD']\naccounts = [{accounts}]")
    with running("localnet --validators 4 --dir net --ledger ledger.toml --network none"):
        os.chdir("net")
        with running(f"gateway --key {KEY} --journal gateway --listen 127.0.0.1:0") as line:
            async with Client(Genesis.load("genesis.toml")) as client:
                with Venue(client, Key.load(KEY), "python") as venue:
                    await settle(venue, line.split()[-1])
                await read(client, line.split()[-1])
        others()


os.environ["TIDEWATER_LOG"] = "warn"
with tempfile.TemporaryDirectory() as folder, contextlib.chdir(folder):
    try:
        asyncio.run(main())
    finally:
        for name, runs in times.items():
            print(f"{min(runs):6.2f} {statistics.median(runs):6.2f} {max(runs):6.2f}  {name}")
