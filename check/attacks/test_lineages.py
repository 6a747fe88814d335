"""Venues work at random, and their journals are lost or put back from any earlier backup at any step.

Unlike `test_many_lost_journals.py`, this leaves ids unfinished across many losses, so a backup may be of a
journal that a later recovery never saw. Deals are all alike, and the drafter offers any draft for any of
them, with any label and time. All that a venue was told is then held against the log.

It runs only if MINUTES is set. SEED chooses the moves, but the timing differs in each run.
"""

import asyncio
import os
import random
import time
from collections import Counter, defaultdict

import pytest
from tidewater import Client, Draft, Receipt, Settle, Superseded

from test_many_lost_journals import BALANCE, ROGUE, Desk, Job, RefusedError, Withholding, World
from workspace import HANG_S, Workspace

pytestmark = pytest.mark.anyio
VENUES = 40
EXPECTED = {"id_reused", "bad_draft", "needs_transactions", "unknown_id", "withheld", None}


class Wanderer(Desk):
    def __init__(self, world: World, number: int) -> None:
        super().__init__(world, number)
        self.rng = random.Random(f"{os.environ.get('SEED')}/{number}")
        self.deal = [Settle({number: -1, ROGUE: 1}, ref=f"{number}/deal")]
        self.deals_nonces: list[int] = []
        self.signed_on: defaultdict[str, set[int]] = defaultdict(set)  # By id, the drafter's nonces.
        self.told: list[tuple[Job, str]] = []
        self.trail: list[str] = []

    async def offer(self) -> Draft:
        if not self.deals_nonces or self.rng.random() < 0.25:
            self.deals_nonces.append(next(self.world.rogues_nonces))
        await self.world.rogue.read_generation(self.number)
        read = await self.world.client.latest_nonces(ROGUE)
        terms = {
            "first_nonce": self.rng.choice(self.deals_nonces[-3:]),
            "valid_for_s": self.rng.choice([-5, 2, 5, 15, 30]),
            "chain_time_ms": read.header.timestamp_ms,
            "label": self.rng.choice([b"", b"twin"]),
        }
        return Draft(self.world.rogue.draft(self.deal, [self.number], **terms), read)

    async def step(self, job: Job) -> None:
        move = self.rng.choice(["begin", "begin", "withhold", "end"])
        self.trail.append(f"{move} {job.kind} {job.name}")
        if move == "withhold":
            async with Withholding(self.world, self.rng, self.rng.choice([0, 0, 1])) as client:
                if job.kind == "cycle":
                    await self.library("settle", job.name, job.payments, ordered=job.ordered, client=client)
                elif job.kind == "cosign":
                    consent = {"longest_s": 60, "allow_renewal": True}
                    await self.library("cosign", job.name, await self.offer(), client=client, **consent)
                elif self.rng.random() < 0.3:
                    await self.library("withdraw", job.name, client=client)
                else:
                    await self.library("draft", job.name, job.payments, [ROGUE], client=client)
        elif job.kind == "cycle":
            await self.settle(job)
            self.told.append((job, "committed"))
        elif move == "end":
            await self.end(job, "withdraw" if job.kind == "draft" and self.rng.random() < 0.4 else "settle")
        else:
            if job.kind == "draft":
                signed = await self.draft(job, self.rng.choice([2, 5, 15, 30]))
            else:
                signed = await self.cosign(job, await self.offer())
                self.signed_on[job.name].add(signed.nonces.start)
            self.world.hold(signed, self.rng.choice([0, 3, 20, 40]))

    async def end(self, job: Job, how: str) -> None:
        if self.uses_library():
            answer = await self.library("conclude" if how == "settle" else how, job.name)
            said = {Receipt: "committed", Superseded: "superseded"}.get(type(answer), "expired")
        else:
            said = (await self.command("cosign", how, "--id", job.name))["answer"]
        self.told.append((job, said))

    async def wander(self, until: float) -> None:
        await self.settle(self.new_job("cycle"))
        while time.monotonic() < until:
            if len(self.jobs) < 3 or self.rng.random() < 0.2:
                kind = self.rng.choice(["cycle", "draft", "cosign"])
                self.new_job(kind, self.rng.choice([1, 2, 3, 1025] if kind == "cycle" else [1, 2]))
            job = self.rng.choice(self.jobs[-6:])
            try:
                await (self.killed(self.step(job)) if self.rng.random() < 0.15 else self.step(job))
            except RefusedError as refusal:
                self.trail.append(f"  {refusal.args}")
                self.world.seen[f"refused {refusal.args[0]}"] += 1
                if refusal.args[0] == "journal_behind":
                    await self.recover()
                elif refusal.args[0] not in EXPECTED:
                    raise
            self.world.seen["steps"] += 1
            self.backups = [*self.backups[-24:], self.journal.read_bytes()]
            if self.rng.random() < 0.15:
                self.trail.append("loss")
                self.lose_journal()
                if not self.journal.exists() or self.rng.random() < 0.5:
                    await self.recover()

    def judge(self, paid: Counter[tuple[str | None, int]], taken: set[int]) -> None:
        """`taken` has the nonces on which the drafter's batches committed."""
        for job in self.jobs:
            assert all(paid[one.ref, one.postings[ROGUE]] <= 1 for one in job.payments), self.trail
        nonces = [nonce for each in self.signed_on.values() for nonce in each]
        assert len(set(nonces)) == len(nonces) == len(self.signed_on), self.trail
        for job, said in self.told:
            if job.kind != "cosign":
                is_paid = all(paid[one.ref, one.postings[ROGUE]] for one in job.payments)
            elif signed_on := self.signed_on.get(job.name):
                is_paid = signed_on <= taken
            else:
                continue  # Its signing was killed, and `settle` sent it.
            assert said == "expired" or is_paid == (said == "committed"), (job.name, said, self.trail)


@pytest.mark.skipif("MINUTES" not in os.environ, reason="it runs for as many MINUTES as it is given")
async def test_no_id_is_paid_twice_and_nothing_false_is_told(workspace: Workspace) -> None:
    accounts = (f"{{ count = 1, asset = 0, venue = {v}, balance = {BALANCE} }}," for v in range(ROGUE + 1))
    workspace.start_network(f"venues = {ROGUE + 1}\nassets = ['USD']\naccounts = [{''.join(accounts)}]")
    until = time.monotonic() + 60 * float(os.environ["MINUTES"])
    async with Client(workspace.genesis(), patience_s=HANG_S) as client:
        async with asyncio.TaskGroup() as tasks:
            world = World(workspace, client, tasks)
            desks = [Wanderer(world, number) for number in range(VENUES)]
            for desk in desks:
                tasks.create_task(desk.wander(until))

        paid, taken = Counter[tuple[str | None, int]](), set[int]()
        async for record in client.log(until=(await client.latest()).height):
            paid.update((one.ref, one.delta) for one in record.movements() if one.account == ROGUE)
            taken.update(batch.nonces.start for batch, _ in record.committed if batch.venue == ROGUE)
        print(Counter(said for desk in desks for _, said in desk.told), dict(world.seen))
        for desk in desks:
            desk.judge(paid, taken)
