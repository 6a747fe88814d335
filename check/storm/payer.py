"""One venue's uneven load. Its command, gateway and Python race on the same ids.

Its plans are in a file, so that the next process goes on with what a killed one had begun.
"""

import asyncio
import json
import random
from collections.abc import Awaitable, Callable
from dataclasses import asdict, replace
from pathlib import Path
from typing import Any

from calls import HANG_S, Desk, Op, Request, Via
from cycles import UNPLEDGED, Kind, Plan, neighbour
from record import ACCOUNTS_EACH, CLERK, END, IDS_IN_AN_ERA, STOP, Entry, Recorder, era, now, settings

# What a venue does in another's office has ids this much higher than that office's own.
AS_COSIGNER, AS_PLEDGEE, AS_CLERK = 10**6, 2 * 10**6, 3 * 10**6
# The storm makes each of these pass, and the manual says to repeat the id.
PASSING = {"suspended", "on_hold", "not_permitted", "bad_credential", "unknown_venue", "bad_cycle"}
# A deadline or a pledge has certainly passed by the chain's clock this long after it has by ours.
SURELY_LATE_S = 2.6
MOST_AT_ONCE = 25
KINDS: list[Kind] = ["gross", "net", "mixed", "trade", "pledge"]


class Payer:
    def __init__(self, venue: int) -> None:
        self.venue, self.desk, self.recorder = venue, Desk(venue), Recorder(f"payer{venue}")
        self.rate = settings().rate / 2.5**venue
        self.plans = Path(f"w{venue}/plans")

    async def run(self) -> None:
        begun, done = read_plans(self.plans)
        next_id = max(begun, default=0) + 1
        tasks = {asyncio.create_task(self.see_through(it)): it for it in begun.values() if it.id not in done}
        old = [it for it in begun.values() if it.id in done and it.kind != "pledge"]
        while not STOP.exists():
            for task in [task for task in tasks if task.done()]:
                task.result()
                if (plan := tasks.pop(task)).kind != "pledge":
                    old.append(plan)
            if len(tasks) > MOST_AT_ONCE or sum(it.count for it in tasks.values()) > 25 * self.rate:
                await asyncio.sleep(0.05)
                continue
            if old and random.random() < 0.1:
                plan = old.pop(random.randrange(len(old)))
            else:
                plan = self.draw_plan(next_id := max(next_id, era() * IDS_IN_AN_ERA + 1))
                next_id += 1
                self.note(asdict(plan))
            tasks[asyncio.create_task(self.see_through(plan))] = plan
            await asyncio.sleep(min(4, random.expovariate(1) * max(0.15, plan.count / self.rate)))
        await asyncio.gather(*tasks)

    def note(self, entry: Entry) -> None:
        with self.plans.open("a") as plans:
            plans.write(f"{json.dumps(entry)}\n")

    def draw_plan(self, number: int) -> Plan:
        [kind] = random.choices(KINDS, [4, 4, 1, 3, 2])
        if kind == "trade":
            return Plan(self.venue, number, kind, 2)
        if kind == "pledge":
            pledged = self.venue * ACCOUNTS_EACH + UNPLEDGED + number % (ACCOUNTS_EACH - UNPLEDGED)
            until_ms = int(1000 * (now() + random.choice([1.5, 3, 8])))
            return Plan(self.venue, number, kind, pledged=pledged, until_ms=until_ms)
        large = [3500, 7500, 3500 + int(12 * self.rate * random.random() ** 2)]
        [count] = random.choices([1, 3, 20, 100, 1025, *large], [5, 5, 5, 5, 3, *[self.rate / 1000] * 3])
        plan = Plan(self.venue, number, kind, count, is_wide=kind != "gross" and random.random() < 0.8)
        if kind != "mixed" and random.random() < 0.15:
            return replace(plan, has_rival=True)
        if random.random() < 0.25:
            due_s = now() + random.choice([-SURELY_LATE_S, 0.2, 0.4, 0.7, 2, 8])
            return replace(plan, cut_off_ms=int(1000 * due_s))
        return plan

    async def see_through(self, plan: Plan) -> None:
        await {"trade": self.trade, "pledge": self.pledge}.get(plan.kind, self.contest)(plan)
        self.note({"done": plan.id})

    async def call(self, request: Request, limit_s: float = HANG_S, **more: Any) -> Entry:
        """The request is recorded before it is made, since its process may be killed."""
        began = now()
        self.recorder.add("begin", request=asdict(request), start=began)
        answer = await self.desk.perform(request, limit_s)
        self.recorder.add(request.op, request=asdict(request), start=began, **answer, **more)
        return answer

    async def persist(self, request: Request, first_limit_s: float = HANG_S, **more: Any) -> Entry:
        answer = await self.call(request, first_limit_s, **more)
        while is_passing(answer) and not END.exists():
            await asyncio.sleep(1 + 2 * (answer["error"] in PASSING))
            answer = await self.call(request, **more)
        return answer

    def anyhow(self, op: Op, plan: Plan, **terms: Any) -> Request:
        ways: list[Via] = ["command", "python", "python", "python", "gateway", "gateway"]
        via = random.choice(ways[:4] if op == "close" else ways)
        return Request(op, via, plan.venue, plan.id, plan, random.choice("aab"), **terms)

    async def ask(self, op: Op, plan: Plan, **terms: Any) -> Entry:
        return await self.persist(self.anyhow(op, plan, **terms))

    async def settle(self, plan: Plan, is_rival: bool = False) -> None:
        request = self.anyhow("settle", plan, is_rival=is_rival)
        request = replace(
            request,
            in_parts=plan.kind == "net" and plan.id % 3 == 0 and random.random() < 0.5,
            is_unordered=plan.kind == "gross" and plan.id % 5 < 2 and random.random() < 0.6,
            has_lifetime=plan.id % 5 == 2 and not plan.cut_off_ms and request.via != "gateway",
        )
        answer = await self.persist(request, random.choice([HANG_S, HANG_S, 0.05, 0.1, 0.2, 0.4, 0.8]))
        while answer.get("error") == "expired" and random.random() < 0.75:
            answer = await self.persist(request)
        if answer.get("error") in ("expired", "before_restart"):
            await self.ask("withdraw", plan)

    async def contest(self, plan: Plan) -> None:
        """Has repeats, rivals, questions and withdrawals race for one id."""
        first_id = max(plan.id - 2, plan.id // IDS_IN_AN_ERA * IDS_IN_AN_ERA + 1)
        racers: list[tuple[float, Callable[[], Awaitable[object]]]] = [
            (0.6, lambda: self.settle(plan)),
            (0.2, lambda: self.settle(plan)),
            (0.15, lambda: self.ask("withdraw", plan)),
            (0.15, lambda: self.ask("paid", plan)),
            (0.03, lambda: self.ask("close", plan, first_id=first_id)),
            *[(plan.has_rival, lambda: self.settle(plan, is_rival=True))] * 2,
        ]
        await asyncio.gather(self.settle(plan), *(soon(it) for odds, it in racers if random.random() < odds))
        if plan.has_rival:
            await asyncio.gather(self.settle(plan), self.settle(plan, is_rival=True))
        if (luck := random.random()) < 0.35:
            await (self.ask("paid", plan) if luck < 0.2 else self.settle(plan))

    async def pledge(self, plan: Plan) -> None:
        """The pledgee takes a little before the pledge ends, as it does, and after it has."""

        async def take(nth: int, after_end_s: float) -> None:
            era_base = plan.id // IDS_IN_AN_ERA * IDS_IN_AN_ERA
            number = era_base + AS_PLEDGEE + 3 * (plan.id - era_base) + nth
            taking = replace(plan, venue=neighbour(plan.venue), id=number, kind="take")
            await asyncio.sleep(plan.until_ms / 1000 + after_end_s - now())
            await self.persist(Request("settle", "python", taking.venue, number, taking))

        await self.settle(plan)
        await asyncio.gather(take(0, -1), take(1, random.uniform(-0.3, 0.3)), take(2, SURELY_LATE_S))

    async def trade(self, plan: Plan) -> None:
        """Drafts up to three times, with two or three signers, and then has each end its id."""
        cosigners = [(neighbour(plan.venue), AS_COSIGNER + plan.id)]
        cosigners += [(CLERK, AS_CLERK + plan.venue * 10**6 + plan.id)] * (plan.id % 3 == 0)
        own = Request("draft", "python", plan.venue, plan.id, plan, cosigners=cosigners)
        theirs = [replace(own, venue=v, id=n, allows_renewal=plan.id % 2 == 0) for v, n in cosigners]
        for _ in range(3):
            signed = await self.persist(replace(own, valid_for_s=random.choice([0.2, 0.5, 1, 3, 10])))
            for cosigner in theirs:
                if "draft" in signed:
                    signed = await self.call(replace(cosigner, op="cosign", drafts=[signed["draft"]]))
            if "draft" not in signed:
                break
            answer = await self.conclude(own, theirs, signed)
            has_expired = "expired" in (answer.get("error"), *(it["answer"] for it in answer["got"]))
            if not (has_expired and theirs[0].allows_renewal):
                break
        endings = [self.persist(replace(cosigner, op="withdraw")) for cosigner in theirs]
        await asyncio.gather(self.ask("withdraw", plan, cosigners=cosigners), *endings)

    async def conclude(self, own: Request, theirs: list[Request], signed: Entry) -> Entry:
        drafts = [signed["draft"]]
        concluding = [replace(cosigner, op="conclude", drafts=drafts) for cosigner in theirs]
        if random.random() < 0.25:
            await asyncio.sleep(min(15, signed["until_ms"] / 1000 + SURELY_LATE_S - now()))
            held = {"digest": signed["digest"], "until_ms": signed["until_ms"], "first_sent": now()}
            return await self.persist(concluding[0], held=held)
        racers = [asyncio.create_task(soon(self.persist, it)) for it in concluding]
        if random.random() < 0.2:
            racers.append(asyncio.create_task(soon(self.ask, "withdraw", own.plan)))
        drafts = drafts * (random.random() < 0.6)
        answer = await self.ask("conclude", own.plan, cosigners=own.cosigners, drafts=drafts)
        await asyncio.gather(*racers)
        return answer


def is_passing(answer: Entry) -> bool:
    if answer.get("class") == "final" or answer.get("error") == "expired":
        return False
    return answer.get("class") == "retry" or answer.get("error") in PASSING


async def soon(call: Callable[..., Awaitable[object]], *arguments: object) -> object:
    await asyncio.sleep(2 * random.random() ** 3)
    return await call(*arguments)


def read_plans(path: Path) -> tuple[dict[int, Plan], set[int]]:
    """Those that were begun, and the ids of those that were seen through."""
    entries = [json.loads(line) for line in path.read_text().split("\n")[:-1]] if path.exists() else []
    begun = {entry["id"]: Plan(**entry) for entry in entries if "id" in entry}
    return begun, {entry["done"] for entry in entries if "done" in entry}


def request_of(entry: Entry) -> Request:
    return Request(**entry["request"] | {"plan": Plan(**entry["request"]["plan"])})


async def pulse() -> None:
    """The council's clerk, at which no fault aims, sends one small cycle after another."""
    payer, count = Payer(CLERK), int(now() * 10) % 10**7
    while not STOP.exists():
        plan = Plan(CLERK, era() * IDS_IN_AN_ERA + 10**7 + (count := count + 1), "pulse")
        await payer.persist(Request("settle", "python", CLERK, plan.id, plan))
        await asyncio.sleep(0.1 + random.random() * 0.4)
