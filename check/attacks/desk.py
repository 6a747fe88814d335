"""One venue's machines, each of which is a journal, and the ill luck that they have."""

import asyncio
import json
import os
import pickle
import subprocess
import sys
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from tidewater import (
    Batch,
    Client,
    Draft,
    Part,
    Receipt,
    Sender,
    Settle,
    TidewaterError,
    Transaction,
    Venue,
    nonces_of,
)

from codec import CYCLE_NONCES
from keeper import kept_from, unlucky_client
from workspace import Workspace

WRONG_CLOCK = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <time.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
    int (*real)(clockid_t, struct timespec *) = dlsym(RTLD_NEXT, "clock_gettime");
    int result = real(clock, time);
    if (clock == CLOCK_REALTIME) time->tv_sec += AHEAD_S;
    return result;
}
"""
SETTLE = """
import asyncio, pickle, sys
from tidewater import Client, Genesis, Key, Venue
genesis, key, journal, number = sys.argv[1:]
venue = Venue(Client(Genesis.load(genesis)), Key.load(key), journal)
asyncio.run(venue.settle(number, pickle.load(sys.stdin.buffer)))
"""


def payment(payer: int, amount: int) -> Settle:
    return Settle({2000 * payer: -amount, 2000 * payer + 1: amount})


def wrong_clock(net: Workspace, ahead_s: int) -> str:
    """A library that gives a program this clock, if it is in LD_PRELOAD."""
    library, source = net.folder / f"clock{ahead_s}.so", net.write("clock.c", WRONG_CLOCK)
    subprocess.run(["cc", "-shared", "-fPIC", f"-DAHEAD_S={ahead_s}", "-o", library, source], check=True)
    return str(library)


async def offer(
    client: Client,
    rogue: Sender,
    trade: Sequence[Transaction],
    numbers: dict[int, int],
    under: int,
    life_s: float = 15,
    digest: bytes = bytes(32),
) -> Draft:
    """A draft by a venue that has no journal, and takes any id of its own and any digest."""
    read = await client.latest_nonces(rogue.number)
    terms = {
        "valid_for_s": life_s,
        "chain_time_ms": read.header.timestamp_ms,
        "setbacks": read.header.setbacks,
    }
    part = Part(digest, CYCLE_NONCES - len(trade), tuple(numbers.values()))
    batch = rogue.draft(trade, list(numbers), first_nonce=nonces_of(under).start, part=part, **terms)
    return Draft(batch, read)


@dataclass
class Desk:
    """Venue 0 uses the command, and the others the package."""

    net: Workspace
    client: Client
    number: int

    def path(self, journal: str) -> Path:
        return self.net.folder / f"{journal}-{self.number}"

    def open(self, journal: str, client: Client | None = None) -> Venue:
        return Venue(client or self.client, self.net.key(self.number), self.path(journal))

    async def report(self, line: str, journal: str) -> Any:
        line += f" --key net/venues/venue-{self.number}.key --journal {self.path(journal).name} --json"
        return json.loads((await asyncio.to_thread(self.net.attempt, line)).stdout)

    async def command(self, line: str, journal: str) -> str | None:
        """The code of its error, or what became of a batch that has not committed, if either."""
        report = await self.report(line, journal)
        if report.keys() == {"error"}:  # Beside a report, it only sums that up.
            return report["error"]["code"]
        return next(
            (one["answer"] for one in report.get("batches", ()) if one["answer"] != "committed"), None
        )

    async def pay(self, journal: str, number: int, amount: int, options: str = "") -> str | None:
        if self.number == 0:
            self.net.write("cycle.jsonl", json.dumps({"settle": [[0, -amount], [1, amount]]}))
            return await self.command(f"submit cycle.jsonl --id {number} {options}", journal)
        try:
            with self.open(journal) as venue:
                await venue.settle(number, [payment(self.number, amount)])
        except TidewaterError as error:
            return error.code
        return None

    async def sign(self, journal: str, number: int, draft: Draft) -> Batch | str:
        """The signed batch, or the code of the refusal."""
        if self.number == 0:
            (file := self.net.folder / "offer.draft").write_bytes(draft.encode())
            line = f"cosign sign offer.draft --agree {draft.batch.digest.hex()} --out offer.draft"
            refusal = await self.command(f"{line} --max-valid-for 600 --id {number}", journal)
            return refusal or Draft.verify(self.client.genesis, file.read_bytes()).batch
        try:
            with self.open(journal) as venue:
                return (await venue.cosign(number, draft, longest_s=600)).batch
        except TidewaterError as error:
            return error.code

    async def conclude(self, journal: str, number: int) -> str:
        """What it is told of a trade."""
        if self.number == 0:
            report = await self.report(f"cosign settle --id {number}", journal)
            return report.get("answer") or report["error"]["code"]
        try:
            with self.open(journal) as venue:
                answer = await venue.conclude(number)
        except TidewaterError as error:
            return error.code
        return "committed" if isinstance(answer, Receipt) else type(answer).__name__.lower()

    async def withdraw(self, journal: str, number: int) -> int:
        """How many batches it is told were paid under the id."""
        if self.number == 0:
            return len((await self.report(f"withdraw --id {number}", journal))["paid"])
        with self.open(journal) as venue:
            return len(await venue.withdraw(number))

    async def begin(self, journal: str, number: int, cycle: Sequence[Transaction]) -> list[Batch]:
        """Signs a cycle, whose batches reach only validators that keep them, and may commit in any order."""
        async with unlucky_client(self.net.folder / "genesis.toml") as (keeper, unlucky):
            with self.open(journal, unlucky) as venue:
                kept = await keeper.interrupt(venue.settle(number, cycle, ordered=False), number)
        assert kept
        return kept

    async def begin_by_clock(
        self, ahead_s: int, journal: str, number: int, cycle: Sequence[Transaction]
    ) -> list[Batch]:
        """The same in a program whose clock is wrong, which is then killed."""
        key, settings = f"net/venues/venue-{self.number}.key", {"LD_PRELOAD": wrong_clock(self.net, ahead_s)}
        async with kept_from(self.net.folder / "genesis.toml") as (keeper, genesis):
            words = sys.executable, "-c", SETTLE, genesis, key, self.path(journal), str(number)
            options = {"cwd": self.net.folder, "env": os.environ | settings, "stdin": subprocess.PIPE}
            child = await asyncio.create_subprocess_exec(*words, **options)
            kept = await keeper.interrupt(child.communicate(pickle.dumps(cycle)), number)
            child.kill()
            await child.wait()
        assert kept[0].valid_until_ms is None
        return kept

    async def paid(self) -> int:
        account = (await self.client.account(2000 * self.number + 1)).account
        assert account
        return account.balance - 1_000_000
