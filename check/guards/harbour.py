"""A real chain that today's program founds, with three venues and a council of one."""

import json
import subprocess
from collections.abc import Iterable
from itertools import count
from pathlib import Path
from typing import Any

from consortium import EVERYONE, PATIENCE_S, Consortium

# Venue `n` keeps the accounts from `100 n`.
ACCOUNTS = ", ".join(f"{{ count = 100, asset = 0, venue = {n}, balance = 1000 }}" for n in range(3))
ISSUER = 2
ASSETS = f"venues = 3\nassets = [{{ name = 'USD', decimals = 2, issuer = {ISSUER} }}]\n"
LEDGER = f"{ASSETS}accounts = [{ACCOUNTS}]\n"
# With these, a private genesis does not tell which asset an account holds.
TWO_ASSETS = LEDGER.replace(" }]\n", " }, 'EUR']\n", 1)
VENUES = [f"w{n}/venue.toml" for n in range(3)]


class Harbour(Consortium):
    has_council = True

    def __init__(self, home: Path, program: Path) -> None:
        super().__init__(home, program, program)
        self.ids = count(1)

    def found_from(self, ledger: str = LEDGER, *accounts: object) -> None:
        self.set_up(self.assemble(ledger, *accounts), *accounts)

    def make_validator(self, v: int) -> None:
        peers, api = (f"127.0.0.1:{self.first_port + 3 * v + k}" for k in (0, 1))
        self.run("keygen", "validator", f"v{v}", "--address", peers, "--api", api)

    def assemble(self, ledger: str, *flags: object, venues: list[str] = VENUES) -> str:
        """It makes a key for each member that has none, and gives the chain id.

        The chain is open unless `flags` has `--private`. Its auditor is then `regulator`.
        """
        for v in EVERYONE:
            self.make_validator(v)
        for venue in venues:
            if not (self.home / venue).exists():
                self.run("keygen", "venue", Path(venue).parent)
        self.run("keygen", "councillor", "chair")
        (self.home / "ledger.toml").write_text(ledger)
        members = [*(f"v{v}/validator.toml" for v in EVERYONE), *venues]
        if self.has_council:
            members += ["chair/councillor.toml", "--threshold", "1"]
        if "--private" in flags:
            self.run("keygen", "auditor", "regulator")
            members.append("regulator/auditor.toml")
        else:
            members.append("--open")
        terms = ["--name", "harbour", "--ledger", "ledger.toml"]
        return str(self.run("genesis", "assemble", *terms, *flags, *members)["chain_id"])

    def set_up(self, chain_id: str, *flags: object, validators: Iterable[int] = EVERYONE) -> None:
        for v in validators:
            self.run("setup", f"v{v}", "--genesis", "genesis.toml", "--chain-id", chain_id, *flags)
            operator = f"operator_listen = '{self.operator(v)}'"
            self.edit(f"v{v}/config.toml", "retention_mb = 16384", f"execution_threads = 1\n{operator}")

    def operator(self, v: int) -> str:
        return f"127.0.0.1:{self.first_port + 3 * v + 2}"

    def words(self, *words: object) -> str:
        """All that a command prints for a person."""
        command = [str(self.program), *map(str, words)]
        ended = subprocess.run(command, cwd=self.home, capture_output=True, timeout=PATIENCE_S)
        return (ended.stdout + ended.stderr).decode()

    def write_lines(self, name: str, lines: list[Any]) -> str:
        (self.home / name).write_text("".join(f"{json.dumps(line)}\n" for line in lines))
        return name

    def desk(self, venue: int, number: int | None = None) -> list[object]:
        key = f"w{venue}/venue.key"
        return ["--key", key, "--journal", f"journal-{venue}", "--id", number or next(self.ids)]

    def outcomes(self, venue: int, lines: list[Any], *flags: object) -> list[Any]:
        report = self.run("submit", self.write_lines("cycle", lines), *self.desk(venue), *flags)
        return [outcome for batch in report["batches"] for outcome in batch["outcomes"]]

    def decree(self, orders: list[Any]) -> None:
        file = self.write_lines("orders", orders)
        digest = self.run("council", "draft", file, "--out", "d", "--key", "w0/venue.key")["digest"]
        self.run("council", "sign", "d", "--key", "chair/councillor.key", "--agree", digest, "--out", "d.0")
        self.run("council", "submit", "d.0", *self.desk(0))
        for name in "d", "d.0":
            (self.home / name).unlink()

    def hand_over(self, *flags: object) -> None:
        self.drain()
        self.migrate("--key", "chair/councillor.key", *flags)
        self.start()
