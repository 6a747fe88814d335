"""A real chain of four validators that the first release makes and runs, and today's takes over.

It is made where it runs, since a validator notices a copied folder. Each cycle pays an account of
its own, so that account's balance says how often the cycle was paid.
"""

import hashlib
import http.client
import json
import os
import re
import signal
import socket
import subprocess
import time
from collections.abc import Callable, Iterable
from contextlib import suppress
from pathlib import Path
from typing import Any

EVERYONE = (0, 1, 2, 3)
ARCHIVE = 0
ACCOUNTS, BALANCE = 1000, 10**9
PATIENCE_S = 180


def release(protocol: int) -> Path:
    """The released program of that protocol, which `.ci/released` builds."""
    return Path(os.environ["RELEASES"], str(protocol), "tidewater")


def claim_ports() -> tuple[socket.socket, int]:
    """A block of 32 ports, claimed as `tidewater localnet` does: by listening on its first."""
    for first in range(18_400 + 32 * 200, 32_700, 32):
        with suppress(OSError):
            claim = socket.create_server(("127.0.0.1", first))
            for port in range(first + 2, first + 32):
                socket.create_server(("127.0.0.1", port)).close()
            return claim, first + 2
    raise AssertionError("no block of ports is free")


def name_absent(present: Iterable[int]) -> list[str]:
    """The flags with which a drafter goes on without the other founders' reports."""
    return [f"--absent={v}" for v in sorted({*EVERYONE} - {*present})]


def until(what: str, condition: Callable[[], Any]) -> Any:
    deadline = time.monotonic() + PATIENCE_S
    while not (found := condition()):
        assert time.monotonic() < deadline, f"it never came about that {what}"
        time.sleep(0.02)
    return found


class Consortium:
    """Validator `v` is in the folder `v{v}`, and venues 0 and 1 have the keys `w{n}/venue.key`.

    `program` is the one that commands and validators run: `released`, until a test or `migrate`
    sets it to `today`.
    """

    def __init__(self, home: Path, released: Path, today: Path) -> None:
        self.home, self.released, self.today, self.program = home, released, today, released
        self.nodes: dict[int, subprocess.Popen[bytes]] = {}
        self.children: list[subprocess.Popen[Any]] = []
        self.claim, self.first_port = claim_ports()

    def found(self, *more_founders: object, previews: Iterable[str] = (), name: str = "old") -> None:
        for v in EVERYONE:
            peers, api = (f"127.0.0.1:{self.first_port + 3 * v + k}" for k in (0, 1))
            self.run("keygen", "validator", f"v{v}", "--address", peers, "--api", api)
        for venue in (0, 1):
            self.run("keygen", "venue", f"w{venue}")
        each = f"count = {ACCOUNTS}, asset = 0, balance = {BALANCE}"
        ranges = ", ".join(f"{{ {each}, venue = {venue} }}" for venue in (0, 1))
        ledger = f"venues = 2\nassets = ['USD']\naccounts = [{ranges}]"
        (self.home / "ledger.toml").write_text(ledger)
        members = [f"v{v}/validator.toml" for v in EVERYONE] + ["w0/venue.toml", "w1/venue.toml"]
        # Earlier releases found an open chain unasked.
        kind = ["--open"] * (self.program == self.today and "--private" not in more_founders)
        terms = ["--name", name, "--ledger", "ledger.toml", *kind]
        self.run("genesis", "assemble", *terms, *members, *more_founders)
        self.edit("genesis.toml", "checkpoint_heights = 4096", "checkpoint_heights = 100")
        if previews:
            self.edit("genesis.toml", "[protocol]", f"[protocol]\npreview = {list(previews)}")
        chain = ["--chain-id", self.run("genesis", "confirm", "genesis.toml")["chain_id"]]
        if (self.home / "openings").exists():
            chain += ["--accounts", "openings/accounts.csv"]
        for v in EVERYONE:
            archive = ["--archive"] * (v == ARCHIVE)
            self.run("setup", f"v{v}", "--genesis", "genesis.toml", *chain, *archive)
            operator = f"operator_listen = '127.0.0.1:{self.first_port + 3 * v + 2}'"
            small = f"retention_mb = 1\nexecution_threads = 1\n{operator}"
            self.edit(f"v{v}/config.toml", "retention_mb = 16384", small)

    def close(self) -> None:
        for child in self.children:
            child.kill()
            child.wait()
        self.claim.close()

    def edit(self, name: str, old: str, new: str) -> None:
        text = (self.home / name).read_text()
        assert old in text
        (self.home / name).write_text(text.replace(old, new))

    def spawn(self, *words: object) -> subprocess.Popen[bytes]:
        command = [self.program, *map(str, words), "--json"]
        child = subprocess.Popen(command, cwd=self.home, stdout=subprocess.PIPE)
        self.children.append(child)
        return child

    def attempt(self, *words: object) -> Any:
        return json.loads(self.spawn(*words).communicate(timeout=2 * PATIENCE_S)[0])

    def run(self, *words: object) -> Any:
        child = self.spawn(*words)
        answer = json.loads(child.communicate(timeout=2 * PATIENCE_S)[0])
        assert child.returncode == 0, (words, answer)
        return answer

    def refusal(self, *words: object) -> str:
        """The code with which a command fails."""
        return self.attempt(*words)["error"]["code"]

    def refusal_to_start(self, program: Path, v: int) -> str:
        command = [program, "node", "--config", f"v{v}/config.toml"]
        ended = subprocess.run(command, cwd=self.home, capture_output=True, timeout=PATIENCE_S)
        assert ended.returncode == 1
        return ended.stderr.decode()

    def get(self, v: int, path: str) -> Any:
        """What a validator's operator is answered, or None."""
        connection = http.client.HTTPConnection("127.0.0.1", self.first_port + 3 * v + 2, 30)
        with suppress(OSError, http.client.HTTPException):
            connection.request("GET", path)
            if (response := connection.getresponse()).status == 200:
                return json.loads(response.read())
        return None

    def post(self, v: int, path: str, body: object) -> Any:
        connection = http.client.HTTPConnection("127.0.0.1", self.first_port + 3 * v + 2, 30)
        connection.request("POST", path, json.dumps(body), {"Content-Type": "application/json"})
        return json.loads(connection.getresponse().read())

    def start(self, validators: Iterable[int] = EVERYONE) -> None:
        """Starts validators, and waits until all that run are healthy."""
        for v in validators:
            self.launch(v)

        def are_healthy() -> bool:
            for v in self.nodes:
                self.excuse_the_stopped(v)
            return all(map(self.is_healthy, self.nodes))

        until("all are healthy", are_healthy)

    def excuse_the_stopped(self, v: int) -> None:
        """Plays the operator of a start that waits only for validators which the test has stopped."""
        connection = http.client.HTTPConnection("127.0.0.1", self.first_port + 3 * v + 2, 30)
        with suppress(OSError, http.client.HTTPException):
            connection.request("GET", "/health")
            waits = re.search(rb"waits for validators (\[.*?\])", connection.getresponse().read())
            if waits and not self.nodes.keys() & json.loads(waits[1]):
                self.nodes[v].send_signal(signal.SIGUSR1)

    def launch(self, v: int) -> None:
        with open(self.home / f"v{v}.log", "a") as log:
            command = [self.program, "node", "--config", f"v{v}/config.toml"]
            self.nodes[v] = subprocess.Popen(command, cwd=self.home, stderr=log)
            self.children.append(self.nodes[v])

    def is_healthy(self, v: int) -> bool:
        assert self.nodes[v].poll() is None, (self.home / f"v{v}.log").read_text()[-2000:]
        return bool(self.get(v, "/health"))

    def kill(self, validators: Iterable[int] | None = None) -> None:
        dying = [self.nodes.pop(v) for v in list(self.nodes if validators is None else validators)]
        for node in dying:
            node.kill()
        assert all(node.wait() == -9 for node in dying), "a validator had ended by itself"

    def status(self, v: int) -> Any:
        return until("it answers", lambda: self.get(v, "/v1/status"))

    def drain(self) -> None:
        """Stops the validators once any parcel has been ordered or has lapsed."""
        quiet = None
        while quiet != (quiet := self.next_position()):
            if self.runs_a_preview():
                time.sleep(10)  # As the manual says. Its rounds nearly stop when nothing waits.
            else:
                self.await_rounds(100)
        self.kill()

    def runs_a_preview(self) -> bool:
        return self.program != self.today and "preview" in (self.home / "genesis.toml").read_text()

    def await_rounds(self, count: int) -> None:
        last = max(self.status(v)["round"] for v in self.nodes) + count
        until("rounds pass", lambda: all(self.status(v)["round"] > last for v in self.nodes))

    def next_position(self) -> int:
        latest = until("it has a header", lambda: self.get(min(self.nodes), "/v1/headers/latest"))
        return int(latest["header"]["first_position"]) + int(latest["header"]["transactions"])

    def migrate(self, *flags: object, validators: Iterable[int] = EVERYONE) -> Any:
        """Runs `migrate all` on stopped validators. From here on everything is today's."""
        self.program = self.today
        given = list(validators)
        configs = (f"v{v}/config.toml" for v in given)
        return self.run("migrate", "all", *configs, *name_absent(given), *flags)

    def upgrade(self) -> Any:
        """The whole of an upgrade, from a running old chain to a running new one."""
        self.drain()
        plan = self.migrate()
        self.start()
        return plan

    def reopen(self, number: int, venue: int = 0, *corrections: object) -> Any:
        """Lifts the hold that a restart has put on a venue."""
        who = ["--key", f"w{venue}/venue.key", "--journal", f"reopening-{venue}", "--timeout", PATIENCE_S]
        return self.run("reopen", *corrections, "--id", number, *who)

    def submission(self, number: int, size: int, journal: str = "journal") -> list[object]:
        """The command by which venue 0 pays 1 to account `1 + number`, `size` times over."""
        line = {"settle": [[0, -1], [1 + number, 1]], "ref": f"cycle-{number}-".ljust(40, "x")}
        (self.home / f"cycle-{number}").write_text(f"{json.dumps(line)}\n" * size)
        venue = ["--key", "w0/venue.key", "--journal", journal, "--timeout", PATIENCE_S]
        return ["submit", f"cycle-{number}", "--id", number, *venue]

    def pay(self, number: int, size: int = 1, journal: str = "journal") -> list[tuple[int, int]]:
        """Settles that cycle, and gives each batch's height and first position."""
        batches = self.run(*self.submission(number, size, journal))["batches"]
        return sorted((int(batch["height"]), int(batch["first_position"])) for batch in batches)

    def paid(self, number: int, v: int = ARCHIVE, min_height: int = 0) -> int:
        path = f"/v1/accounts/{1 + number}?min_height={min_height}"
        read = until("it serves reads", lambda: self.get(v, path))
        return int(read["account"]["balance"]) - BALANCE

    def fingerprint(self, v: int) -> dict[str, str]:
        """A digest of each of a validator's files, but for the token that a report draws."""
        files = [it for it in (self.home / f"v{v}").rglob("*") if it.is_file()]
        digests = {it.name: hashlib.sha256(it.read_bytes()).hexdigest() for it in files}
        return {name: digest for name, digest in digests.items() if name != "token"}
