"""One of a venue's machines, which works at random on the ids that are due, and writes down all it is told.

usage: machine.py VENUE NAME STARTED_S

It runs in a network's workspace until it is killed. The command and the package take turns by lot, on the
journal NAME.journal, and either is often cut short. Each final answer is a line of NAME.told.

Venues 0 and 1 have the same ids. An even one is a cycle of each, of which their books have two versions. An
odd one is a trade between them, which either may draft. All trades are alike, so only ids tell them apart.
"""

import asyncio
import json
import random
import sys
import time
from contextlib import suppress
from pathlib import Path
from typing import Any

from tidewater import (
    Client,
    Draft,
    Genesis,
    Key,
    NonceTakenError,
    Noop,
    Receipt,
    Settle,
    TidewaterError,
    Transaction,
    Venue,
)

FIRST_ID, IDS_IN_A_SECOND, LAST_ID = 270104_00000, 1, 270104_00059
TRADE = Settle({0: -3, 2001: 3, 2000: -5, 1: 5})
NOT_FINAL = {"unanswered", "id_in_use", "bad_draft", "unknown_id", "damaged_journal", "bad_journal"}


def may_be_withdrawn(number: int) -> bool:
    return number % 5 == 0


def is_ordered(number: int) -> bool:
    return number % 4 == 0


def cycle(venue: int, number: int, version: int) -> list[Transaction]:
    """One batch or three. The other version has the same payments in the opposite order."""
    payments = [Settle({2000 * venue + 2: -1, 2000 * venue + 3: 1}, ref=f"{number} {n}") for n in range(3)]
    padding = [Noop()] * (1023 if number % 3 else 0)
    return [one for payment in payments[:: -1 if version else 1] for one in [payment, *padding]]


class RefusedError(Exception):
    """Its arguments are the error's code and its message."""


class Machine:
    def __init__(self, folder: Path, client: Client, venue: int, name: str) -> None:
        self.folder, self.client, self.venue, self.name = folder, client, venue, name
        self.key_file, self.journal = folder / f"net/venues/venue-{venue}.key", folder / f"{name}.journal"
        self.rng, self.by_command = random.Random(name), False

    def tell(self, number: int, call: str, answer: object, version: int = 0) -> None:
        line = {"venue": self.venue, "id": number, "call": call, "answer": answer, "version": version}
        with (self.folder / f"{self.name}.told").open("a") as file:
            file.write(json.dumps(line | {"by_command": self.by_command}) + "\n")

    def file_of(self, transactions: list[Transaction]) -> Path:
        def line(one: Transaction) -> object:
            fields = {"settle": list(one.postings.items())} if isinstance(one, Settle) else {"noop": {}}
            return fields | ({"ref": one.ref} if one.ref else {})

        (file := self.folder / f"{self.name}.jsonl").write_text(
            "\n".join(json.dumps(line(one)) for one in transactions)
        )
        return file

    async def command(self, number: int, *words: object) -> Any:
        """Runs the command, and kills it if it is cancelled."""
        whole = [
            "tidewater",
            *words,
            "--id",
            number,
            "--key",
            self.key_file,
            "--journal",
            self.journal,
            "--json",
        ]
        pipes = {"stdout": asyncio.subprocess.PIPE, "stderr": asyncio.subprocess.DEVNULL}
        child = await asyncio.create_subprocess_exec(*map(str, whole), cwd=self.folder, **pipes)
        try:
            report = json.loads((await child.communicate())[0])
        finally:
            with suppress(ProcessLookupError):
                child.kill()
            await child.wait()
        if report.keys() == {"error"}:  # Beside a report, it only sums that up.
            raise RefusedError(report["error"]["code"], report["error"]["message"])
        return report

    def open(self) -> Venue:
        return Venue(self.client, Key.load(self.key_file), self.journal)

    async def settle(self, number: int, version: int) -> object:
        """For each batch, the digest of what paid it, or None."""
        transactions, ordered = cycle(self.venue, number, version), is_ordered(number)
        if self.by_command:
            report = await self.command(
                number, "submit", self.file_of(transactions), *["--unordered"] * (not ordered)
            )
            return [one["batch"] if one["answer"] == "committed" else None for one in report["batches"]]
        try:
            with self.open() as venue:
                answers = await venue.settle(number, transactions, ordered=ordered)
        except NonceTakenError as error:
            answers = error.answers
        return [one.result.batch.hex() if isinstance(one, Receipt) else None for one in answers]

    async def withdraw(self, number: int) -> object:
        if self.by_command:
            return [one["batch"] for one in (await self.command(number, "withdraw"))["paid"]]
        with self.open() as venue:
            return [one.result.batch.hex() for one in await venue.withdraw(number)]

    async def draft(self, number: int, life_s: int) -> Path:
        """It goes into the tray, where any machine of the other venue may find it."""
        other, file = 1 - self.venue, self.folder / f"{self.name}.draft"
        if self.by_command:
            options = "--cosigner", f"{other}:{number}", "--valid-for", life_s, "--out", file
            await self.command(number, "cosign", "draft", self.file_of([TRADE]), *options)
        else:
            with self.open() as venue:
                file.write_bytes(
                    (await venue.draft(number, [TRADE], {other: number}, valid_for_s=life_s)).encode()
                )
        return file.rename(self.folder / f"tray/{other}-{number}-{self.name}-{time.monotonic_ns()}")

    async def cosign(self, number: int, file: Path) -> None:
        draft = Draft.verify(self.client.genesis, await asyncio.to_thread(file.read_bytes))
        if self.by_command:
            options = "--agree", draft.batch.digest.hex(), "--max-valid-for", 600, "--allow-renewal"
            await self.command(number, "cosign", "sign", file, *options, "--out", f"{self.name}.draft")
        else:
            with self.open() as venue:
                await venue.cosign(number, draft, longest_s=600, allow_renewal=True)

    async def conclude(self, number: int) -> object:
        """As `withdraw` answers, or None for an expiry."""
        allow = not may_be_withdrawn(number)
        if self.by_command:
            report = await self.command(number, "cosign", "settle", *["--allow-renewal"] * allow)
            return {"committed": [report.get("batch")], "superseded": [], "expired": None}[report["answer"]]
        with self.open() as venue:
            answer = await venue.conclude(number, allow_renewal=allow)
        if isinstance(answer, Receipt):
            return [answer.result.batch.hex()]
        return {"Superseded": [], "Expired": None}[type(answer).__name__]

    async def trade(self, number: int) -> object:
        offers = sorted((self.folder / "tray").glob(f"{self.venue}-{number}-*"))
        if offers and self.rng.random() < 0.7:
            with suppress(RefusedError, TidewaterError):  # The draft may be for a trade that has ended.
                await self.cosign(number, self.rng.choice(offers))
        else:
            await self.draft(number, self.rng.choice([1, 4, 20]))
        return await self.conclude(number)

    async def call(self, number: int, call: str, version: int = 0) -> object:
        """Writes down and returns a final answer, if it gets one."""
        try:
            answer = await (self.settle(number, version) if call == "settle" else getattr(self, call)(number))
        except (RefusedError, TidewaterError) as error:
            answer = error.args[0] if isinstance(error, RefusedError) else error.code
            if answer == "damaged_journal":  # It was copied while it was being written.
                self.journal.unlink(missing_ok=True)
            if answer in NOT_FINAL:
                return None
        if answer is not None:
            self.tell(number, call, answer, version)
        return answer

    async def work(self, started_s: float) -> None:
        while True:
            due = min(LAST_ID, FIRST_ID + int(IDS_IN_A_SECOND * (time.monotonic() - started_s)))
            number = max(FIRST_ID, due - int(self.rng.expovariate(1 / 2.5)))
            call = "trade" if number % 2 else "settle"
            if may_be_withdrawn(number) and self.rng.random() < 0.2:
                call = "withdraw"
            self.by_command = self.rng.random() < 0.5
            with suppress(TimeoutError):
                async with asyncio.timeout(self.rng.choice([self.rng.uniform(0, 0.3), 1, 3])):
                    await self.call(number, call, version=int(self.rng.random() < 0.2))
            await asyncio.sleep(0.05)


async def main(venue: str, name: str, started_s: str) -> None:
    async with Client(Genesis.load("genesis.toml")) as client:
        await Machine(Path.cwd(), client, int(venue), name).work(float(started_s))


if __name__ == "__main__":
    asyncio.run(main(*sys.argv[1:]))
