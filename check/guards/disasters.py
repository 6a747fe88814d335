"""A private chain with a council, and the steps of docs/operators/restarting.md."""

import json
import shutil
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from itertools import count
from pathlib import Path
from typing import Any

from consortium import EVERYONE, PATIENCE_S, until
from harbour import LEDGER, Harbour
from test_epochs import AUDITOR, COUNCIL, OPENING, replace


def config(v: int) -> list[str]:
    return ["--config", f"v{v}/config.toml"]


def configs(validators: Iterable[int]) -> list[str]:
    return [f"v{v}/config.toml" for v in validators]


def code(answer: Any) -> str:
    return str(answer.get("error", {}).get("code", "ok"))


class Disaster(Harbour):
    """Venue 1's id `n` pays 1 to account `n`, so that account's balance says how often it was paid."""

    def __init__(self, home: Path, program: Path, version: int | None = None) -> None:
        super().__init__(home, program)
        self.seated, self.attempts = list(EVERYONE), count(1)
        self.chain_id = self.assemble(LEDGER, "--private", "--notice-s", 0)
        if version:
            self.edit("genesis.toml", "protocol_version = 13", f"protocol_version = {version}")
            self.chain_id = self.run("genesis", "confirm", "genesis.toml")["chain_id"]
        self.set_up(self.chain_id, *OPENING)

    def payment(self, number: int, *flags: object) -> Any:
        file = self.write_lines("payment", [{"settle": [[100, -1], [number, 1]]}])
        words = ["submit", file, *self.desk(1, number), "--receipts", "receipts"]
        return self.attempt(*words, "--timeout", PATIENCE_S, *flags)

    def settle(self, number: int) -> list[str]:
        """Pays that id, and gives the flag that shows its receipt to a drafter."""
        assert self.payment(number)["failures"] == []
        return ["--receipt", f"receipts/1-{number << 20}.json"]

    def times_paid(self, number: int) -> int:
        return int(self.run("account", number, *AUDITOR)["account"]["balance"]) - 1000

    def leave_behind(self, v: int) -> None:
        """Stops a validator, once all that has committed is in its log."""
        height = max(self.status(it)["certified_height"] for it in self.nodes)
        until("it has logged that", lambda: self.status(v)["certified_height"] > height + 8)
        self.kill([v])

    def swap(self, old: int, new: int) -> None:
        replace(self, self.chain_id, old, new)
        self.seated = [*(v for v in self.seated if v != old), new]

    def lose(self, validators: Iterable[int]) -> None:
        """Kills every validator, and destroys these data folders."""
        for v in list(self.nodes):
            self.nodes[v].kill()
            self.nodes.pop(v).wait()
        for v in validators:
            shutil.rmtree(self.home / f"v{v}/data")

    def known(self) -> list[str]:
        """The flag that gives a command the longest list of hand-overs that a validator has."""
        files = sorted(self.home.glob("v*/epochs.json"), key=lambda it: it.stat().st_size)
        return ["--epochs", str(files[-1])] if files else []

    def catch_up_on_epochs(self, validators: Iterable[int]) -> None:
        for v in validators if self.known() else []:
            self.run("migrate", "apply", self.known()[1], *config(v))

    def report(self, validators: Iterable[int], history: int | None = None) -> None:
        """Begins an attempt. The operator of `history` gives its report the export."""
        self.name = f"attempt-{next(self.attempts)}"
        (self.home / self.name).mkdir()
        for v in validators:
            more = ["--history", "history"] * (v == history)
            self.run(
                "migrate", "report", *config(v), "--attempt", self.name, *more, "--out", f"{self.name}/{v}"
            )

    def draft(self, *flags: object) -> Any:
        reports = sorted((self.home / self.name).iterdir())
        self.review = self.attempt(
            "migrate", "draft", *reports, "--give-up", *self.known(), *flags, "--out", "plan"
        )
        return self.review

    def sign(self, *words: object) -> Any:
        return self.attempt("migrate", "sign", *words, "--agree", self.review["digest"])

    def call(self, *flags: object) -> Any:
        return self.sign("plan", *COUNCIL, *self.known(), *flags, "--out", "plan")

    def seal(self, v: int, *flags: object) -> Any:
        sent = ["--reports", self.name, "--attempt", self.name]
        return self.sign("plan", *config(v), *sent, *flags, "--out", f"signed-{v}")

    def finish(self, *flags: object) -> None:
        """The steps from the operators' signatures to the start."""
        with ThreadPoolExecutor() as pool:
            sealed = list(pool.map(lambda v: self.seal(v, *flags), self.seated))
        assert {code(it) for it in sealed} == {"ok"}, json.dumps(sealed)
        copies = [f"signed-{v}" for v in self.seated]
        assert code(self.sign(*copies, *COUNCIL, *self.known(), "--out", "final")) == "ok"
        for v in self.seated:
            self.run("migrate", "apply", "final", f"signed-{v}", *config(v))
        self.start(self.seated)
