"""The same questions and payments through the command and through the Python package."""

import asyncio
import json
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from typing import Any

from tidewater import (
    Client,
    Draft,
    InvalidError,
    JournalError,
    Key,
    Receipt,
    RekeyedError,
    Settle,
    UnconfirmedError,
    UntrustedError,
    Venue,
)

from workspace import Workspace

CODES = {
    UnconfirmedError: "epoch_unconfirmed",
    UntrustedError: "untrusted",
    RekeyedError: "rekeyed",
}


class RefusalError(Exception):
    """Its argument is the error's code."""


@dataclass
class Desk:
    """North's. It keeps account 0, and pays account 2000."""

    net: Workspace
    genesis: str = "genesis.toml"
    key: str = "net/venues/venue-0.key"
    journal: str = "venue-0.journal"
    trust: str | None = None


class Command(Desk):
    def pay(self, cycle_id: str, amount: int) -> int:
        """The epoch of its receipt."""
        self.net.write("cycle.jsonl", json.dumps({"settle": [[0, -amount], [2000, amount]]}))
        [batch] = self.run(f"submit cycle.jsonl {self._signing} --id {cycle_id}")[-1]["batches"]
        assert batch["outcomes"] == ["ok"]
        return batch["epoch"]

    def balance(self) -> int:
        return int(self.run("account 0")[-1]["account"]["balance"])

    def statement(self, until: int | None = None) -> list[int]:
        lines = self.run(f"statement 0 --until {until}" if until else "statement 0")
        return [int(line["delta"]) for line in lines[:-1]]

    def recover(self, former_key: str | None = None, disown_from: int | None = None) -> int:
        """How many runs of nonces it took for a thief's."""
        options = f"--former-key {former_key}" if former_key else ""
        options += f" --disown-from {disown_from}" if disown_from else ""
        return len(self.run(f"journal recover {self._signing} {options}")[-1].get("disowned", []))

    def is_used(self, venue: int, nonce: int) -> bool:
        return self.run(f"nonce {venue} {nonce}")[-1]["answer"] == "committed"

    def cosign(self, cycle_id: str, draft: Draft) -> Draft:
        """It allows a renewal, as the example venue does, and a long life."""
        (file := self.net.folder / "draft").write_bytes(draft.encode())
        consent = f"--agree {draft.batch.digest.hex()} --allow-renewal --max-valid-for 600"
        self.run(f"cosign sign draft {consent} --out draft {self._signing} --id {cycle_id}")
        return Draft.verify_offline(self.net.genesis(), file.read_bytes())

    def conclude(self, cycle_id: str) -> str:
        line = f"cosign settle {self._signing} --id {cycle_id} --genesis {self.genesis} --json"
        return json.loads(self.net.attempt(line).stdout)["answer"]

    @property
    def _signing(self) -> str:
        return f"--key {self.key} --journal {self.journal}"

    def run(self, line: str) -> list[Any]:
        trust = f"--trust {self.trust}" if self.trust else ""
        done = self.net.attempt(f"{line} --genesis {self.genesis} {trust} --json")
        lines = list(map(json.loads, done.stdout.splitlines()))
        if done.returncode:
            raise RefusalError(lines[-1]["error"]["code"])
        return lines


class Package(Desk):
    def pay(self, cycle_id: str, amount: int) -> int:
        async def job(client: Client) -> int:
            with Venue(client, self._load(self.key), self.net.folder / self.journal) as venue:
                [receipt] = await venue.settle(cycle_id, [Settle([(0, -amount), (2000, amount)])])
            return receipt.header.epoch

        return self.run(job)

    def balance(self) -> int:
        return self.run(lambda client: client.account(0)).account.balance

    def statement(self, until: int | None = None) -> list[int]:
        async def job(client: Client) -> list[int]:
            last = until or (await client.latest()).height
            return [one.delta async for _, moves in client.statement(0, until=last) for one in moves]

        return self.run(job)

    def recover(self, former_key: str | None = None, disown_from: int | None = None) -> int:
        key, journal = self._load(self.key), self.net.folder / self.journal
        former = {"former_keys": [self._load(former_key)] if former_key else [], "disown_from": disown_from}
        return len(self.run(lambda client: Venue.recover(client, key, journal, **former)).disowned)

    def is_used(self, venue: int, nonce: int) -> bool:
        return isinstance(self.run(lambda client: client.lookup(venue, nonce)), Receipt)

    def cosign(self, cycle_id: str, draft: Draft) -> Draft:
        async def job(client: Client) -> Draft:
            with Venue(client, self._load(self.key), self.net.folder / self.journal) as venue:
                return await venue.cosign(cycle_id, draft, longest_s=600, allow_renewal=True)

        try:
            return self.run(job)
        except InvalidError as error:
            raise RefusalError("bad_draft") from error

    def conclude(self, cycle_id: str) -> str:
        async def job(client: Client) -> str:
            with Venue(client, self._load(self.key), self.net.folder / self.journal) as venue:
                answer = await venue.conclude(cycle_id)
            return "committed" if isinstance(answer, Receipt) else type(answer).__name__.lower()

        return self.run(job)

    def _load(self, key: str) -> Key:
        return Key.load(self.net.folder / key)

    def run(self, job: Callable[[Client], Awaitable[Any]]) -> Any:
        async def connected() -> Any:
            genesis = self.net.genesis(self.genesis.replace("gang", "gang-python"))
            trust = bytes.fromhex(self.trust) if self.trust else None
            async with Client(genesis, trust=trust, patience_s=20) as client:
                return await job(client)

        try:
            return asyncio.run(connected())
        except (*CODES, JournalError) as error:
            raise RefusalError(CODES.get(type(error)) or error.code) from error
