"""One venue's readers. They have its read key, and ask while its cycles commit."""

import asyncio
import random
from collections.abc import Awaitable, Callable
from contextlib import suppress
from dataclasses import asdict
from datetime import UTC, datetime
from pathlib import Path
from typing import Any

from tidewater import Account, Client, Cursor, Failed, Key, Netted, TidewaterError

from calls import call_gateway, error_of, iso, raised, run_command
from cycles import REFERENCE_EVERY, UNPLEDGED, Plan, draw_busy
from payer import read_plans
from record import (
    ACCOUNTS_EACH,
    END,
    GATEWAY_PORT,
    LOOKUPS_PORT,
    PATIENCE_S,
    VENUES,
    Entry,
    Recorder,
    add_movement,
    genesis,
    now,
    read_record,
)

# What `/proof` says of a line that it cannot prove, and what `nonce` calls that.
UNPROVED = {
    "may yet": "unused",
    "was withdrawn": "withdrawn",
    "shorter": "spare",
    "cannot be told": "unknown",
}


async def fetch(source: Entry) -> Entry:
    """Asks a gateway at a `port` for a `path`, or runs a command's `words`."""
    if "path" in source:
        return await asyncio.to_thread(call_gateway, source["port"], "GET", source["path"])
    return await asyncio.to_thread(run_command, source["words"])


class Readers:
    def __init__(self, venue: int) -> None:
        self.venue, self.key_file, self.role = venue, f"w{venue}/read.key", f"readers{venue}"
        self.earlier = [entry for entry in read_record(self.role) if "cursor" in entry]
        self.recorder, self.client = Recorder(self.role), self.connect()

    async def run(self) -> None:
        async def repeat(read: Callable[[], Awaitable[None]], every_s: float) -> None:
            while not END.exists():
                await read()
                await asyncio.sleep(every_s)

        reads = {self.account: 0.3, self.accounts: 2, self.balances: 1, self.payments: 1, self.line: 0.15}
        await asyncio.gather(self.events(), self.statement(), *(repeat(*it) for it in reads.items()))

    def connect(self) -> Client:
        return Client(genesis(), key=Key.load(self.key_file), patience_s=PATIENCE_S)

    def gateway(self, path: str, port: int = GATEWAY_PORT) -> Entry:
        return {"port": port + self.venue, "path": path}

    def command(self, *words: object) -> Entry:
        return {"words": [*map(str, words), "--key", self.key_file]}

    async def read(self, op: str, source: Entry, keep: Callable[[Entry], Entry], **asked: Any) -> Entry:
        """Records an answer, of which `keep` picks what the judge needs."""
        began, answer = now(), await fetch(source)
        kept = error_of(answer) if "error" in answer else keep(answer)
        self.recorder.add(op, venue=self.venue, start=began, source=source, **asked, **kept)
        return kept

    async def by_python(self, op: str, read: Callable[[], Awaitable[Entry]], **asked: Any) -> None:
        began = now()
        try:
            kept = await read()
        except TidewaterError as error:
            kept = error_of(raised(error))
        self.recorder.add(op, venue=self.venue, start=began, source={"python": True}, **asked, **kept)

    def last_cursor(self, op: str) -> Any:
        return next((entry["cursor"] for entry in reversed(self.earlier) if entry["op"] == op), None)

    async def events(self) -> None:
        def keep(page: Entry) -> Entry:
            sums, failures = dict[str, list[int]](), dict[str, int]()
            for it in page["events"]:
                if it["type"] == "movement":
                    add_movement(sums, it["height"], it["position"], it["account"], int(it["delta"]))
                else:
                    failures[str(it["height"])] = failures.get(str(it["height"]), 0) + 1
            is_whole = page.get("current", True) and not page["more"]
            span = {"after": height_of(cursor), "height": height_of(page["cursor"])}
            return {"sums": sums, "failures": failures, "cursor": page["cursor"], "current": is_whole, **span}

        cursor = self.last_cursor("events") or "0"
        while not END.exists():
            path = f"/events?after={cursor}&wait_ms={random.choice([0, 500])}"
            page = await self.read(
                "events", self.gateway(path, random.choice([GATEWAY_PORT, LOOKUPS_PORT])), keep
            )
            cursor = page.get("cursor", cursor)
            await asyncio.sleep(1 if "error" in page else 0.3)

    async def statement(self) -> None:
        """It is cancelled at random moments, and goes on from its cursor."""
        saved = self.last_cursor("statement")
        cursor = Cursor(*saved) if saved else None

        async def follow() -> Entry:
            nonlocal cursor
            after, sums = cursor.height if cursor else 0, dict[str, list[int]]()
            try:
                async for header, movements in client.statement(self.venue, after=cursor or 0):
                    for it in movements:
                        add_movement(sums, header.height, it.position, it.account, it.delta)
                    cursor = header.cursor
            finally:
                if cursor and cursor.height > after:
                    span = {"after": after, "height": cursor.height, "cursor": cursor}
                    self.recorder.add("statement", venue=self.venue, start=began, sums=sums, **span)
            raise AssertionError("a statement never ends")

        while not END.exists():
            async with self.connect() as client:
                for _ in range(30):
                    began = now()
                    with suppress(TimeoutError):
                        await asyncio.wait_for(
                            self.by_python("statement", follow), random.choice([0.03, 0.3, 3])
                        )
                        await asyncio.sleep(1)

    async def account(self) -> None:
        ours, anyones = self.venue * ACCOUNTS_EACH, random.randrange(VENUES) * ACCOUNTS_EACH
        busy, pledged = draw_busy(random.Random()), random.randrange(UNPLEDGED, ACCOUNTS_EACH)
        number = random.choice([ours, ours + busy, ours + pledged, anyones + busy, anyones + pledged])

        def keep(answer: Entry) -> Entry:
            return {
                "height": answer["height"],
                "current": answer["current"],
                "accounts": {number: answer["account"]},
            }

        async def read() -> Entry:
            read = await self.client.account(number)
            return {"height": read.header.height, "current": True, "accounts": {number: plain(read.account)}}

        if (luck := random.random()) < 0.4:
            await self.by_python("accounts", read)
        else:
            source = self.gateway(f"/accounts/{number}") if luck < 0.85 else self.command("account", number)
            await self.read("accounts", source, keep)

    async def accounts(self) -> None:
        first = self.venue * ACCOUNTS_EACH + random.choice([0, 500, 980])

        def keep(answer: Entry) -> Entry:
            accounts = {number: answer["accounts"].get(str(number)) for number in range(first, first + 20)}
            return {"height": answer["height"], "current": answer.get("current", True), "accounts": accounts}

        await self.read("accounts", self.gateway(f"/accounts?numbers={first}-{first + 19}"), keep)

    async def balances(self) -> None:
        """From the books, for the present or for a moment just past."""

        def keep(answer: Entry) -> Entry:
            total = sum(
                (it["account"] + 1) * int(it["amount"]) for it in answer["balances"] if is_cash(it["account"])
            )
            return {"height": answer["at"]["height"], "current": answer.get("current", True), "total": total}

        at_ms = random.choice([None, int(1000 * (now() - 3 * random.random() ** 3))])
        query = f"?at={iso(datetime.fromtimestamp(at_ms / 1000, UTC))}" if at_ms else ""
        await self.read("balances", self.gateway(f"/balances{query}", LOOKUPS_PORT), keep, at_ms=at_ms)

    def recent_plan(self) -> Plan | None:
        begun, _ = read_plans(Path(f"w{self.venue}/plans"))
        plans = [it for it in begun.values() if it.kind in ("gross", "net", "trade") and not it.has_rival]
        return random.choice(plans[-random.choice([2, 40]) :]) if plans else None

    async def payments(self) -> None:
        """Something that was sent lately, by its reference."""

        def keep(answer: Entry) -> Entry:
            found = [[it["height"], it["result"] == "ok", it.get("cycle_line")] for it in answer["payments"]]
            return {"height": answer["to"]["height"], "current": answer.get("current", True), "found": found}

        if plan := self.recent_plan():
            index = random.randrange(0, plan.count, REFERENCE_EVERY)
            source = self.gateway(f"/payments?ref={plan.reference(index)}", LOOKUPS_PORT)
            await self.read("payments", source, keep, plan=asdict(plan), index=index)

    async def line(self) -> None:
        """Any line of a recent cycle, or the one past its end, by each of three ways."""
        if not (plan := self.recent_plan()):
            return
        index = random.choice([0, plan.count - 1, plan.count, random.randrange(plan.count)])
        asked = {"plan": asdict(plan), "index": index}

        def keep(answer: Entry) -> Entry:
            digest = answer.get("receipt", {}).get("batch")
            return {"answer": answer["answer"], "digest": digest, "is_paid": answer.get("outcome") == "ok"}

        async def read() -> Entry:
            line = await self.client.line(self.venue, plan.id, index + 1)
            assert not isinstance(line.outcome, Netted), "each trade of these nets is a line"
            digest = line.receipt and line.receipt.result.batch.hex()
            return {"answer": line.answer, "digest": digest, "is_paid": not isinstance(line.outcome, Failed)}

        if (luck := random.random()) < 0.4:
            await self.by_python("line", read, **asked)
        elif luck < 0.7:
            await self.read(
                "line", self.command("nonce", self.venue, f"{plan.id}:{index + 1}"), keep, **asked
            )
        else:
            await self.proof(self.gateway(f"/proof?id={plan.id}&cycle_line={index + 1}"), asked)

    async def proof(self, source: Entry, asked: Entry) -> None:
        began, answer = now(), await fetch(source)
        kept = error_of(answer)
        if "error" not in answer:
            kept["answer"] = "committed"
        elif words := [word for text, word in UNPROVED.items() if text in kept["message"]]:
            kept["answer"] = words[0]
        self.recorder.add("line", venue=self.venue, start=began, source=source, **asked, **kept)


def height_of(cursor: str) -> int:
    return int(cursor.split("-")[1] if "-" in cursor else cursor)


def is_cash(account: int) -> bool:
    """Any other is a meter."""
    return account < VENUES * ACCOUNTS_EACH


def plain(account: Account | None) -> Entry | None:
    """As the command and the gateway give it, but for the terms of a pledge."""
    if account is None:
        return None
    restriction: object = account.restriction if isinstance(account.restriction, str) else {"pledged": {}}
    rights = {"funder": account.funder, "mandates": account.mandates, "restriction": restriction}
    return {"balance": account.balance, "frozen": account.frozen, **rights}
