"""Several machines with one key settle the same cycles and trades, while validators fail.

Two venues have three machines each (see `machine.py`), whose clocks are true, an hour fast and an hour slow.
Their journals are lost, copied and rolled back under them. Validators are killed, paused and cut off. Then
every id is repeated. The log must show each id paid exactly once, unless it was withdrawn, and must bear out
every final answer that any machine was given.
"""

import asyncio
import json
import os
import random
import re
import signal
import subprocess
import sys
import time
from collections import Counter, defaultdict
from contextlib import suppress
from pathlib import Path
from typing import Any

import pytest
from tidewater import Batch, Client, Draft, Noop, Transaction, nonces_of

from codec import cycle_digest
from desk import wrong_clock
from machine import FIRST_ID, LAST_ID, TRADE, Machine, cycle, may_be_withdrawn
from workspace import HANG_S, Workspace

pytestmark = pytest.mark.anyio
CLOCKS_S = 0, 3600, -3600
IDS = range(FIRST_ID, LAST_ID + 1)
FAULTS = [
    ("kill", 1, 3),
    ("pause", 1, 3),
    ("cut", 1, 4),
    ("pause", 2, 5),
    ("kill", 4, 1),
    ("cut", 2, 4),
    ("kill", 2, 2),
]


class Validators:
    def __init__(self, net: Workspace) -> None:
        described = json.loads((net.folder / "net/localnet.json").read_text())["validators"]
        self.net, self.rng, self.cuts = net, random.Random(1), net.write("cuts.toml", "partitions = []")
        self.commands, self.pids = [one["command"] for one in described], [one["pid"] for one in described]
        self.children: dict[int, subprocess.Popen[bytes]] = {}
        for config in (Path(command[-1]) for command in self.commands):
            text = config.read_text()
            text += "" if "[emulation]\n" in text else "\n[emulation]\n"
            config.write_text(text.replace("[emulation]\n", f"[emulation]\npartitions = '{self.cuts}'\n"))

    async def suffer(self, harm: str, count: int, seconds: float) -> None:
        victims = self.rng.sample(range(len(self.pids)), count)
        if harm == "cut":
            self.cut(f"partitions = [{{ from = 0, validators = {victims} }}]")
            await asyncio.sleep(seconds)
            return self.cut("partitions = []")
        for victim in victims:
            os.kill(self.pids[victim], signal.SIGSTOP if harm == "pause" else signal.SIGKILL)
        try:
            await asyncio.sleep(seconds)
        finally:
            for victim in victims:
                os.kill(self.pids[victim], signal.SIGCONT) if harm == "pause" else self.start(victim)
        return None

    def cut(self, text: str) -> None:
        self.net.write("cuts.new", text).rename(self.cuts)

    def start(self, number: int) -> None:
        """Its folder is locked until the process that was killed has gone."""
        if child := self.children.get(number):
            child.wait()
        with suppress(OSError):
            while Path(f"/proc/{self.pids[number]}/stat").read_text().split()[2] != "Z":
                time.sleep(0.01)
        log = self.net.enter_context((self.net.folder / f"validator-{number}.log").open("a"))
        child = self.net.enter_context(
            subprocess.Popen(self.commands[number], cwd=self.net.folder, stderr=log)
        )
        self.net.callback(child.kill)
        self.children[number], self.pids[number] = child, child.pid


async def meddle(journals: list[Path]) -> None:
    """Loses one of a venue's journals, or puts an old or a fresh copy of any of them in its place."""
    rng, copies = random.Random(journals[0].name), list[bytes]()
    while True:
        await asyncio.sleep(0.4)
        with suppress(FileNotFoundError):
            copies.append(rng.choice(journals).read_bytes())
            victim, copy = rng.choice(journals), rng.choice([copies[-1], rng.choice(copies)])
            match rng.choice(["lost", "overwritten", "replaced", None, None]):
                case "lost":
                    victim.unlink()
                case "overwritten":
                    victim.write_bytes(copy)
                case "replaced":
                    victim.with_suffix(".new").write_bytes(copy)
                    victim.with_suffix(".new").rename(victim)


def told_to(net: Workspace, pattern: str) -> list[Any]:
    texts = (file.read_text() for file in net.folder.glob(f"{pattern}.told"))
    return [
        json.loads(line) for text in texts for line in text.splitlines(keepends=True) if line.endswith("\n")
    ]


async def work_through_faults(net: Workspace) -> None:
    validators = Validators(net)
    await validators.suffer("kill", 4, 0)  # So that they read the file of cuts.
    names = {f"{venue}-{clock_s}": (venue, clock_s) for venue in (0, 1) for clock_s in CLOCKS_S}
    libraries = {clock_s: wrong_clock(net, clock_s) for clock_s in CLOCKS_S}
    machines, started_s = list[asyncio.subprocess.Process](), time.monotonic()
    meddlers = [
        asyncio.create_task(meddle([net.folder / f"{v}-{s}.journal" for s in CLOCKS_S])) for v in (0, 1)
    ]
    try:
        for name, (venue, clock_s) in names.items():
            words = sys.executable, Path(__file__).with_name("machine.py"), str(venue), name, str(started_s)
            options = {"cwd": net.folder, "env": os.environ | {"LD_PRELOAD": libraries[clock_s]}}
            machines.append(await asyncio.create_subprocess_exec(*words, start_new_session=True, **options))
        for fault in FAULTS:
            await asyncio.sleep(4)
            await validators.suffer(*fault)
        # No machine is stuck: whatever its clock, it gets answers again by both ways.
        for name in names:
            earlier = len(told_to(net, name))
            while len({one["by_command"] for one in told_to(net, name)[earlier:]}) < 2:
                assert all(machine.returncode is None for machine in machines), "a machine has crashed"
                await asyncio.sleep(0.1)
        assert all(machine.returncode is None for machine in machines), "a machine has crashed"
    finally:
        for meddler in meddlers:
            meddler.cancel()
        for machine in machines:
            with suppress(ProcessLookupError):
                os.killpg(machine.pid, signal.SIGKILL)
            await machine.wait()


async def repeat(net: Workspace, client: Client, number: int) -> None:
    """Until each venue has a final answer, with a new journal."""

    async def insist(machine: Machine, call: str, version: int = 0) -> object:
        while (answer := await machine.call(number, call, version)) is None:
            pass
        return answer

    north, south = pair = [Machine(net.folder, client, venue, f"last-{venue}-{number}") for venue in (0, 1)]
    north.by_command, south.by_command = number % 4 < 2, number % 4 >= 2
    if number % 2 == 0:
        for machine in pair:
            if await insist(machine, "settle") == "id_reused":
                await insist(machine, "settle", version=1)
    elif may_be_withdrawn(number):
        for machine in pair:
            await insist(machine, "withdraw")
    else:
        file = await north.draft(number, 120)
        # If the trade has been paid, this is the batch that paid it, which South may have drafted.
        if Draft.verify(client.genesis, file.read_bytes()).unsigned:
            await south.cosign(number, file)
        else:
            await south.draft(number, 120)
        for machine in south, north:
            await insist(machine, "conclude")


def cuts(venue: int, number: int, version: int) -> list[tuple[Transaction, ...]]:
    whole = cycle(venue, number, version)
    return [tuple(whole[start : start + 1024]) for start in range(0, len(whole), 1024)]


def is_true(told: Any, paid: list[Batch]) -> bool:
    """`paid` has all that the log has under the id but withdrawals, in the order of their nonces."""
    if told["call"] != "settle":
        return ([] if told["answer"] == "superseded" else told["answer"]) == [
            one.digest.hex() for one in paid
        ]
    ours, first = cuts(told["venue"], told["id"], told["version"]), nonces_of(told["id"]).start
    digests = {(one.nonces.start, one.transactions[0].ref): one.digest.hex() for one in paid}
    truth = [digests.get((first + 1024 * index, cut[0].ref)) for index, cut in enumerate(ours)]
    digest = cycle_digest(ours)
    is_ours = all(one.part and one.part.cycle == digest for one in paid)
    return told["answer"] == (truth if is_ours else "id_reused")


@pytest.mark.skipif(sys.platform != "linux", reason="it moves clocks with LD_PRELOAD")
async def test_each_id_is_paid_exactly_once_and_no_final_answer_is_false(net: Workspace) -> None:
    (net.folder / "tray").mkdir()
    async with asyncio.timeout(2 * HANG_S), Client(net.genesis(), patience_s=HANG_S) as client:
        await work_through_faults(net)
        for start in range(0, len(IDS), 12):
            await asyncio.gather(*(repeat(net, client, number) for number in IDS[start : start + 12]))
        reads = [await client.nonces(venue) for venue in (0, 1)]
        log = [one async for record in client.log(until=client.height) for one, _ in record.committed]
        balances = [(await client.account(number, at_least=0)).account for number in (1, 3, 2003)]

    paid = defaultdict[tuple[int, int], list[Batch]](list)
    for batch in sorted(log, key=lambda batch: batch.nonces.start):
        if batch.transactions != (Noop(),):
            for owner in {batch.venue: batch.nonces.start >> 20, **batch.numbers}.items():
                paid[owner].append(batch)
    moved = Counter[object]()
    for venue, number in ((venue, number) for venue in (0, 1) for number in IDS):
        batches = [batch.transactions for batch in paid[venue, number]]
        versions = [[(TRADE,)]] if number % 2 else [cuts(venue, number, version) for version in (0, 1)]
        if may_be_withdrawn(number):
            assert any([cut for cut in whole if cut in batches] == batches for whole in versions), number
        else:
            assert batches in versions, f"the id {number} of venue {venue} was not paid exactly once"
        moved[venue, number % 2] += sum(one != Noop() for batch in batches for one in batch)
    assert [one.balance - 1_000_000 for one in balances if one] == [5 * moved[0, 1], moved[0, 0], moved[1, 0]]
    assert [read.used for read in reads] == [(range(nonces_of(FIRST_ID).start, nonces_of(LAST_ID).stop),)] * 2

    told = told_to(net, "*")
    print(Counter(re.sub(r"\w{64}", "paid", f"{one['call']} {one['answer']}") for one in told))
    assert [one for one in told if not is_true(one, paid[one["venue"], one["id"]])] == []
