"""Journals are lost or rolled back at 200 random moments, and then every id is repeated.

The chain's log and balances must show each transaction exactly once. No journal is asked.

Before each loss a venue has cycles that are finished, killed, half paid or held back by the network, and
trades that it has drafted or co-signed. Its counterparty is hostile: it signs anything, offers each
trade again under new ids, and keeps every signed batch to send at a random later time, and once more at
the end. The command and the Python package take turns by lot, on the same journal.
"""

import asyncio
import json
import random
from collections import Counter
from collections.abc import Awaitable
from contextlib import suppress
from dataclasses import dataclass, field
from itertools import count
from pathlib import Path
from typing import Any

import pytest
from tidewater import (
    Answer,
    Batch,
    Client,
    Draft,
    Expired,
    Receipt,
    Sender,
    Settle,
    TidewaterError,
    Venue,
    nonces_of,
)

from desk import offer
from keeper import unlucky_client
from workspace import HANG_S, Workspace

pytestmark = pytest.mark.anyio

VENUES, LOSSES_FOR_A_VENUE = 67, 3
ROGUE = VENUES  # Each venue keeps the account of its own number, and pays the rogue's.
BALANCE = 10**12
LONGEST_DRAFT_S = 32
MAX_TRADE = 3  # Transactions in one trade.
assert VENUES * LOSSES_FOR_A_VENUE >= 200


class RefusedError(Exception):
    """Its argument is the error's code."""


@dataclass
class Job:
    """What a venue's own books say is to be paid under an id."""

    number: int
    kind: str  # "cycle", "draft" or "cosign".
    payments: list[Settle]
    ordered: bool = False
    offers: dict[int, Draft] = field(default_factory=dict)  # The rogue's last draft under each of its ids.


class World:
    """The chain, the rogue, and everything signed that either of them holds."""

    def __init__(self, workspace: Workspace, client: Client, tasks: asyncio.TaskGroup) -> None:
        self.workspace, self.client, self.tasks = workspace, client, tasks
        self.rogue, self.rogues_ids = Sender(client, workspace.key(ROGUE)), count()
        self.held: list[Batch] = []
        self.seen = Counter[str]()

    def hold(self, batch: Batch, delay_s: float) -> None:
        """Sends a batch after a delay, as a hostile counterparty or a slow validator would."""

        async def send() -> None:
            await asyncio.sleep(delay_s)
            self.seen[f"held batch {type((await self.client.submit([batch]))[0]).__name__}"] += 1

        self.held.append(batch)
        self.tasks.create_task(send())

    async def offer(self, job: Job, venue: int, under: int, life_s: float) -> Draft:
        job.offers[under] = await offer(
            self.client, self.rogue, job.payments, {venue: job.number}, under, life_s
        )
        return job.offers[under]


class Desk:
    def __init__(self, world: World, number: int) -> None:
        self.world, self.number, self.rng = world, number, random.Random(number)
        self.key, self.journal = world.workspace.key(number), self.path("journal")
        self.jobs: list[Job] = []
        self.backups: list[bytes] = []

    def path(self, kind: str) -> Path:
        return self.world.workspace.folder / f"{self.number}.{kind}"

    def new_job(self, kind: str, size: int = 1) -> Job:
        name = f"{self.number}/{len(self.jobs)}"
        payments = [Settle({self.number: -amount, ROGUE: amount}, ref=name) for amount in range(1, size + 1)]
        self.jobs.append(
            Job(len(self.jobs), kind, payments, ordered=kind == "cycle" and self.rng.random() < 0.4)
        )
        return self.jobs[-1]

    async def command(self, *words: object) -> Any:
        """Runs the command, and kills it if it is cancelled."""
        files = ["--key", f"net/venues/venue-{self.number}.key", "--journal", self.journal, "--json"]
        pipes = {"stdout": asyncio.subprocess.PIPE, "stderr": asyncio.subprocess.DEVNULL}
        whole = map(str, ["tidewater", *words, *files])
        child = await asyncio.create_subprocess_exec(*whole, cwd=self.journal.parent, **pipes)
        try:
            report = json.loads((await child.communicate())[0])
        finally:
            with suppress(ProcessLookupError):
                child.kill()
            await child.wait()
        if report.keys() == {"error"}:  # Beside a report, it only sums that up.
            raise RefusedError(report["error"]["code"], report["error"]["message"])
        return report

    async def library(self, call: str, *args: Any, client: Client | None = None, **options: Any) -> Any:
        try:
            with Venue(client or self.world.client, self.key, self.journal) as venue:
                return await getattr(venue, call)(*args, **options)
        except TidewaterError as error:
            raise RefusedError(error.code, str(error)) from error

    def uses_library(self) -> bool:
        return self.rng.random() < 0.3

    def cycle_file(self, job: Job) -> Path:
        lines = (json.dumps({"settle": list(one.postings.items()), "ref": one.ref}) for one in job.payments)
        self.path("jsonl").write_text("\n".join(lines))
        return self.path("jsonl")

    async def settle(self, job: Job) -> None:
        if self.uses_library():
            await self.library("settle", job.number, job.payments, ordered=job.ordered)
            return
        report = await self.command(
            "submit", self.cycle_file(job), "--id", job.number, *["--unordered"] * (not job.ordered)
        )
        assert {batch["answer"] for batch in report["batches"]} == {"committed"}, report

    async def draft(self, job: Job, life_s: int) -> Batch:
        """Drafts the trade, and returns it with the rogue's signature too."""
        theirs = next(self.world.rogues_ids)
        if self.uses_library():
            draft = await self.library("draft", job.number, job.payments, {ROGUE: theirs}, valid_for_s=life_s)
        else:
            options = [
                "--cosigner",
                f"{ROGUE}:{theirs}",
                "--valid-for",
                life_s,
                "--out",
                self.path("draft"),
                "--id",
                job.number,
            ]
            await self.command("cosign", "draft", self.cycle_file(job), *options)
            draft = Draft.verify(self.world.client.genesis, self.path("draft").read_bytes())
        return self.world.rogue.cosign(draft.batch)

    async def cosign(self, job: Job, draft: Draft) -> Batch:
        if self.uses_library():
            return (await self.library("cosign", job.number, draft, longest_s=60, allow_renewal=True)).batch
        (file := self.path("draft")).write_bytes(draft.encode())
        options = ["--agree", draft.batch.digest.hex(), "--max-valid-for", 60, "--allow-renewal"]
        await self.command("cosign", "sign", file, *options, "--out", file, "--id", job.number)
        return Draft.verify(self.world.client.genesis, file.read_bytes()).batch

    async def start(self, job: Job) -> None:
        """Begins a job. A trade's batch is left with the rogue."""
        if job.kind == "cycle":
            await self.settle(job)
            return
        life_s = self.rng.randint(2, LONGEST_DRAFT_S)
        if job.kind == "draft":
            signed = await self.draft(job, life_s)
        else:
            offer = await self.world.offer(job, self.number, next(self.world.rogues_ids), life_s)
            signed = await self.cosign(job, offer)
        self.world.hold(signed, self.rng.uniform(0, life_s + 8))

    async def repeat(self, job: Job) -> None:
        """Repeats an id until it is paid, and sees that the venue is told so."""
        if job.kind == "cycle":
            await self.settle(job)
            return
        if job.kind == "draft":
            while isinstance(await self.send(await self.draft(job, 20)), Expired):
                pass
        else:
            await self.world.offer(job, self.number, next(self.world.rogues_ids), 20)
            for under in reversed(list(job.offers)):
                await self.press(job, under)
        assert (await self.command("cosign", "settle", "--id", job.number))["answer"] == "committed"

    async def press(self, job: Job, under: int) -> None:
        """The rogue offers the trade under this id of its own until it is paid, or the venue refuses."""
        while True:
            try:
                signed = await self.cosign(job, job.offers[under])
            except RefusedError as refusal:
                # Only a journal that has the trade's receipt refuses, as `repeat` then sees.
                if refusal.args[0] != "id_in_use":
                    raise
                return
            if await self.is_used(job):
                self.world.hold(signed, 0)
                return
            await self.send(signed)
            if await self.is_used(job):
                return
            await self.world.offer(job, self.number, under, 20)

    async def is_used(self, job: Job) -> bool:
        return (await self.world.client.nonces(self.number, at_least=0)).all_used(nonces_of(job.number))

    async def send(self, batch: Batch) -> Answer:
        self.world.held.append(batch)
        return (await self.world.client.submit([batch]))[0]

    async def killed(self, work: Awaitable[None]) -> None:
        """Kills the work at a random moment, which is often just after the journal has grown."""
        task, size = asyncio.ensure_future(work), self.journal.stat().st_size
        if self.rng.random() < 0.6:
            while not task.done() and self.journal.stat().st_size == size:  # noqa: ASYNC110
                await asyncio.sleep(0.005)
        await asyncio.sleep(self.rng.uniform(0, self.rng.choice([0.002, 0.05, 0.5])))
        self.world.seen["kills"] += task.cancel()
        with suppress(asyncio.CancelledError):
            await task

    async def withheld(self, job: Job, delivered: int) -> None:
        """The network delivers the first few batches of a cycle, holds back the rest, and then fails."""
        genesis = self.world.workspace.folder / "genesis.toml"
        async with unlucky_client(genesis, patience_s=HANG_S) as (keeper, client):
            call = self.library("settle", job.number, job.payments, ordered=job.ordered, client=client)
            batches = await keeper.interrupt(call, job.number)
        assert batches
        if all(batch.after is None for batch in batches):
            batches = self.rng.sample(batches, len(batches))
        await self.world.client.submit(batches[:delivered])
        for batch in batches[delivered:]:
            self.world.hold(batch, self.rng.uniform(0, 25))

    async def work(self) -> None:
        """A stretch of work, with a backup after each step. The last step is interrupted."""
        if self.rng.random() < 0.2:
            # Nothing reaches the chain, so nothing there shows that the last backup is old.
            for size in self.rng.sample([1, 2, 3], 3):
                await self.withheld(self.new_job("cycle", size), 0)
            return
        steps = [
            self.rng.choice(["draft", "cosign"]),
            *self.rng.sample(["draft", "cosign", "cycle", "half"], 2),
        ]
        for step in self.rng.sample(steps, len(steps)):
            if step == "half":
                await self.withheld(self.new_job("cycle", self.rng.choice([1025, 2049])), 1)
            else:
                await self.start(self.new_job(step, self.rng.randint(1, MAX_TRADE)))
            self.backups.append(self.journal.read_bytes())
        await self.killed(self.start(self.new_job(self.rng.choice(["cycle", "draft", "cosign"]), 2)))
        self.backups.append(self.journal.read_bytes())

    def lose_journal(self) -> None:
        backup = self.rng.choice([None, self.backups[-1], self.rng.choice(self.backups)])
        self.world.seen["lost" if backup is None else "rolled back"] += 1
        if backup is None:
            self.journal.unlink()
        else:
            self.journal.write_bytes(backup)

    async def live(self) -> None:
        await self.settle(self.new_job("cycle"))
        for _ in range(LOSSES_FOR_A_VENUE):
            self.backups.append(self.journal.read_bytes())
            await self.work()
            self.lose_journal()
            for job in self.rng.sample(self.jobs, len(self.jobs)):
                await self.repeat(job)


async def test_every_id_is_paid_exactly_once(workspace: Workspace) -> None:
    accounts = (f"{{ count = 1, asset = 0, venue = {v}, balance = {BALANCE} }}," for v in range(VENUES + 1))
    workspace.start_network(f"venues = {VENUES + 1}\nassets = ['USD']\naccounts = [{''.join(accounts)}]")
    async with asyncio.timeout(4 * HANG_S), Client(workspace.genesis(), patience_s=HANG_S) as client:
        async with asyncio.TaskGroup() as tasks:
            world = World(workspace, client, tasks)
            desks = [Desk(world, number) for number in range(VENUES)]
            for desk in desks:
                tasks.create_task(desk.live())
        for start in range(0, len(world.held), 64):
            await client.submit(list({one.digest: one for one in world.held[start : start + 64]}.values()))

        paid = Counter[tuple[str | None, int]]()
        async for record in client.log(until=(await client.latest()).height):
            paid.update((one.ref, one.delta) for one in record.movements() if one.account == ROGUE)
        due = [one for desk in desks for job in desk.jobs for one in job.payments]
        owed = Counter((one.ref, one.postings[ROGUE]) for one in due)
        print(f"{sum(len(desk.jobs) for desk in desks)} ids, {len(due)} payments, {dict(world.seen)}")
        assert {name for name, _ in paid - owed} == set(), "these were paid twice"
        assert {name for name, _ in owed - paid} == set(), "these were not wholly paid"
        account = (await client.account(ROGUE)).account
        assert account
        assert account.balance == BALANCE + sum(one.postings[ROGUE] for one in due)
        assert world.seen[f"held batch {Receipt.__name__}"] > 0 < world.seen[f"held batch {Expired.__name__}"]
