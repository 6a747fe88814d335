#!/usr/bin/env python3
"""Upgrades a private chain of 31 validators from `1e0b66df`, under load and among nine liars.

    upgrade_among_liars.py OLD_PROGRAMS NEW_PROGRAMS EMPTY_FOLDER

Run it with a Python that has the package of `1e0b66df`. All its load comes from that release.
"""

import asyncio
import json
import os
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from urllib.request import urlopen

from tidewater import Client, Genesis, Key, Settle, Venue

OLD, NEW, HOME = map(os.path.abspath, sys.argv[1:])
SIZE, LINES, OPENING, LAGGARD = 31, 50, 1_000_000, 30
BEHAVIOURS = "false-ready false-ready old-keys old-keys equivocate forge withhold omit censor"
LIARS = dict(zip(range(2, 29, 3), BEHAVIOURS.split()))
HONEST = [v for v in range(SIZE) if v not in LIARS]
AUDITOR = ["--key", "auditor.key"]
BEGAN, nodes, waits, is_over = time.monotonic(), {}, {0: [], 1: []}, threading.Event()


def say(*words):
    print(f"[{time.monotonic() - BEGAN:5.0f} s]", *words, flush=True)


def run(programs, *words, fails=False):
    ended = subprocess.run([f"{programs}/tidewater", *map(str, words), "--json"], capture_output=True)
    assert bool(ended.returncode) == fails, ended
    return json.loads(ended.stdout)


def until(condition):
    deadline = time.monotonic() + 180
    while not condition():
        assert time.monotonic() < deadline, "it waited for 3 minutes"
        time.sleep(0.1)


def get(v, path):
    try:
        return json.load(urlopen(f"http://127.0.0.1:{30000 + v}{path}", timeout=10))
    except OSError:
        return None


def start(v, programs):
    if v in nodes:
        nodes[v].kill()
        nodes[v].wait()
    command = [f"{programs}/tidewater", "node"]
    if v in LIARS:
        others = ",".join(str(it) for it in LIARS if it != v)
        command = [f"{programs}/tidewater-lab", "liar", "--behaviour", LIARS[v], "--accomplices", others]
        command += ["--from-file", "lying-from", "--tally", f"{v}.{'new' if programs == NEW else 'old'}.lies"]
    with open(f"{v}.log", "a") as log:
        nodes[v] = subprocess.Popen([*command, "--config", f"validator-{v}/config.toml"], stdout=log, stderr=log)


def pay_by_command():
    """Venue 0's cycle n pays venue 2's account n."""
    while not is_over.wait(0.2):
        number, began = len(waits[0]) + 1, time.monotonic()
        with open("cycle", "w") as cycle:
            cycle.write(f'{{"settle": [[{number}, -1], [{4000 + number}, 1]], "ref": "T"}}\n' * LINES)
        desk = ["--key", "venues/venue-0.key", "--journal", "0.journal", "--timeout", 170]
        assert run(OLD, "submit", "cycle", "--id", number, *desk, "--receipts", "saved")["failures"] == []
        waits[0].append(time.monotonic() - began)


async def pay_from_python():
    """Venue 1's cycle n pays venue 3's account n."""
    key = Key.load("venues/venue-1.key")
    async with Client(Genesis.load("genesis.toml"), key=key) as client:
        with Venue(client, key, "1.journal") as venue:
            while not is_over.is_set():
                number, began = len(waits[1]) + 1, time.monotonic()
                await venue.settle(number, [Settle({2000 + number: -1, 6000 + number: 1}, ref="T")] * LINES)
                waits[1].append(time.monotonic() - began)
                await asyncio.sleep(0.4)


async def credits_in_python(top):
    async with Client(Genesis.load("genesis.toml"), key=Key.load("venues/venue-3.key")) as client:
        assert (await client.account(6001)).account.balance == OPENING + LINES
        return sum([it.delta async for _, moved in client.statement(3, until=top) for it in moved])


def found():
    words = ["localnet", "--validators", SIZE, "--dir", ".", "--private", "--council", "1/1", "--no-strangers"]
    with subprocess.Popen([f"{OLD}/tidewater", *map(str, words)], stdout=subprocess.DEVNULL) as network:
        until(lambda: os.path.exists("localnet.json"))
        network.terminate()
    for v in range(SIZE):
        with open(f"validator-{v}/config.toml", "r+") as config:
            text = config.read().replace("archive = false", "archive = true")
            config.seek(0)
            config.write(f"operator_listen = '127.0.0.1:{30000 + v}'\n{text}")
        start(v, OLD)
    until(lambda: all(get(v, "/health") for v in HONEST))
    with open("lying-from", "w") as file:
        file.write(str(int(time.time() * 1000)))


def upgrade(goes_on):
    for v in [*LIARS, *HONEST[:-1]]:
        for programs in (NEW, OLD, NEW) if v == 0 else (NEW,):
            start(v, programs)
            until(lambda: v in LIARS or get(v, "/health"))
            goes_on()
    say("all but one run the new program")
    with open("orders", "w") as orders:
        orders.write('{"version": 13}')
    digest = run(NEW, "council", "draft", "orders", *AUDITOR, "--out", "decree")["digest"]
    run(NEW, "council", "sign", "decree", "--key", "council/councillor-0.key", "--agree", digest, "--out", "decree")
    raising = ["council", "submit", "decree", "--id", 1, "--key", "venues/venue-2.key", "--journal", "2.journal"]
    say(run(NEW, *raising, fails=True)["error"]["message"])
    assert run(NEW, "epochs", *AUDITOR)["protocol_version"] == 12
    run(NEW, *raising, *(f"--without={v}" for v in [*LIARS, LAGGARD]))
    start(1, NEW)
    say("the decree has passed, and validator 1 was killed at once")
    until(lambda: nodes[LAGGARD].poll() is not None)
    assert "upgrade_needed" in open(f"{LAGGARD}.log").read()
    start(LAGGARD, NEW)
    until(lambda: all(get(v, "/health") for v in HONEST))
    assert run(OLD, "epochs", *AUDITOR)["protocol_version"] == 13
    say("all honest validators are healthy on 13")
    for _ in range(15):
        goes_on()


def check():
    read = run(OLD, "accounts", "4000-4999,6000-6999", *AUDITOR)
    for venue, first in (0, 4000), (1, 6000):
        paid = [int(read["accounts"][str(first + n)]["balance"]) - OPENING for n in range(1, 1000)]
        assert paid == [LINES] * len(waits[venue]) + [0] * (999 - len(waits[venue]))
        ranked = sorted(waits[venue])
        say(f"venue {venue}: {len(ranked)} cycles, each paid once. Median {ranked[len(ranked) // 2]:.1f} s, worst {ranked[-1]:.1f} s")
    top = int(read["height"])
    assert asyncio.run(credits_in_python(top)) == LINES * len(waits[1])
    until(lambda: all(get(v, f"/v1/headers/{top}") for v in HONEST))
    assert len({json.dumps(get(v, f"/v1/headers/{top}")["header"]) for v in HONEST}) == 1
    for name in os.listdir("saved"):
        for programs in OLD, NEW:
            run(programs, "verify", f"saved/{name}", "--epochs", "validator-0/epochs.json")
    say("audit:", run(NEW, "audit", "--validator", 0, *AUDITOR, "--to-height", top))
    assert all(node.poll() is None for node in nodes.values())
    for v, behaviour in LIARS.items():
        say(behaviour, *(open(f"{v}.{which}.lies").read().strip() for which in ("old", "new")))


def main():
    os.chdir(HOME)
    found()
    with ThreadPoolExecutor() as threads:
        loads = [threads.submit(pay_by_command), threads.submit(asyncio.run, pay_from_python())]

        def goes_on():
            earlier = [len(it) for it in waits.values()]
            until(lambda: any(it.done() for it in loads) or all(len(waits[n]) > earlier[n] + 1 for n in waits))
            for load in loads:
                assert not load.done(), load.result()

        try:
            for _ in range(5):
                goes_on()
            upgrade(goes_on)
        finally:
            is_over.set()
    for load in loads:
        load.result()
    check()


try:
    main()
finally:
    for node in nodes.values():
        node.kill()
