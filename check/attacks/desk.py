"""One venue's machines, each of which is a journal, and the ill luck that they have."""

import asyncio
import json
import subprocess
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import pytest
from tidewater import (
    Answer,
    Batch,
    Client,
    Draft,
    IdInUseError,
    IdReusedError,
    InvalidError,
    JournalError,
    NonceTakenError,
    Part,
    Receipt,
    Sender,
    Settle,
    TidewaterError,
    Transaction,
    UnansweredError,
    UsedBeforeError,
    Venue,
    nonces_of,
)
from tidewater.batch import CYCLE_NONCES, dating

from workspace import Workspace

CODES = {
    IdInUseError: "id_in_use",
    IdReusedError: "id_reused",
    InvalidError: "bad_draft",
    NonceTakenError: "superseded",
    UnansweredError: "unanswered",
    UsedBeforeError: "used_before",
}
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


def code_of(error: TidewaterError) -> str:
    """What the command calls the same error."""
    return error.code if isinstance(error, JournalError) else CODES.get(type(error), repr(error))


def payment(payer: int, amount: int) -> Settle:
    return Settle({2000 * payer: -amount, 2000 * payer + 1: amount})


def wrong_clock(net: Workspace, ahead_s: int) -> str:
    """A library that gives a program this clock, if it is in LD_PRELOAD."""
    library, source = net.folder / f"clock{ahead_s}.so", net.write("clock.c", WRONG_CLOCK)
    subprocess.run(["cc", "-shared", "-fPIC", f"-DAHEAD_S={ahead_s}", "-o", library, source], check=True)
    return str(library)


@contextmanager
def fast_clock(ahead_s: float) -> Iterator[None]:
    """For this process."""
    true_ns = time.time_ns
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(time, "time_ns", lambda: true_ns() + round(ahead_s * 10**9))
        yield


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
    if life_s > 60:  # Nobody signs so long a draft unless it has a date.
        digest = dating(read.header.timestamp_ms)
    terms = {"valid_for_s": life_s, "chain_time_ms": read.header.timestamp_ms}
    part = Part(digest, CYCLE_NONCES - len(trade), tuple(numbers.values()))
    batch = rogue.draft(trade, list(numbers), first_nonce=nonces_of(under).start, part=part, **terms)
    return Draft(batch, read)


class Unlucky(Client):
    """Its batches reach a validator that keeps them for later."""

    kept: list[Batch]

    async def submit(self, batches: Sequence[Batch]) -> list[Answer]:
        self.kept = list(batches)
        raise UnansweredError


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
        if "error" in report:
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
            return code_of(error)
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
            return code_of(error)

    async def conclude(self, journal: str, number: int) -> str:
        """What it is told of a trade."""
        if self.number == 0:
            report = await self.report(f"cosign settle --id {number}", journal)
            return report["error"]["code"] if "error" in report else report["answer"]
        try:
            with self.open(journal) as venue:
                answer = await venue.conclude(number)
        except TidewaterError as error:
            return code_of(error)
        return "committed" if isinstance(answer, Receipt) else type(answer).__name__.lower()

    async def withdraw(self, journal: str, number: int) -> int:
        """How many batches it is told were paid under the id."""
        if self.number == 0:
            return len((await self.report(f"withdraw --id {number}", journal))["paid"])
        with self.open(journal) as venue:
            return len(await venue.withdraw(number))

    async def begin(self, journal: str, number: int, cycle: Sequence[Transaction]) -> list[Batch]:
        """Signs a cycle, whose batches reach only a validator that keeps them."""
        async with Unlucky(self.client.genesis) as unlucky:
            with self.open(journal, unlucky) as venue, pytest.raises(UnansweredError):
                await venue.settle(number, cycle, ordered=False)
        return unlucky.kept

    async def paid(self) -> int:
        account = (await self.client.account(2000 * self.number + 1)).account
        assert account
        return account.balance - 1_000_000
