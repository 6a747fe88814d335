"""A local chain, and gateways whose every answer is held against their OpenAPI description."""

import http.client
import json
import os
import re
import signal
import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import jsonschema

# Each test has accounts of its own. Venue 0 keeps those below 200, and the first 100 are funded.
LEDGER = """
venues = 2
assets = ["USD"]
accounts = [
  { count = 100, asset = 0, venue = 0, balance = 1000000 },
  { count = 100, asset = 0, venue = 0, balance = 0 },
  { count = 100, asset = 0, venue = 1, balance = 1000000 },
]
"""
OPENING = 1_000_000


def pay(payer: int, payee: int, amount: int, ref: str = "T") -> bytes:
    return json.dumps({"settle": [[payer, -amount], [payee, amount]], "ref": ref}).encode() + b"\n"


def closed(schema: dict[str, Any]) -> dict[str, Any]:
    """A description lets later releases add fields, but this release must declare all of its own."""
    return schema | {"additionalProperties": False} if schema.get("additionalProperties") is True else schema


@dataclass
class Answer:
    status: int
    body: Any

    @property
    def refusal(self) -> tuple[int, str]:
        return self.status, self.body["error"]["code"]


class Chain:
    def __init__(self, program: Path, folder: Path, flags: str = "") -> None:
        self.program, self.folder = program, folder
        self.processes: list[subprocess.Popen[str]] = []
        (folder / "ledger.toml").write_text(LEDGER)
        flags += " --past" * ("WITH_A_PAST" in os.environ and "--past" not in flags)
        network = self.start(f"localnet --validators 4 --dir net --ledger ledger.toml {flags}")
        while not (folder / "net/localnet.json").exists():
            assert network.poll() is None
            time.sleep(0.1)
        validators = json.loads((folder / "net/localnet.json").read_text())["validators"]
        self.pids: list[int] = [validator["pid"] for validator in validators]

    def start(self, arguments: str) -> "subprocess.Popen[str]":
        command = [str(self.program), *arguments.split()]
        process = subprocess.Popen(command, cwd=self.folder, stdout=subprocess.PIPE, text=True)
        self.processes.append(process)
        return process

    def run(self, arguments: str) -> Any:
        process = self.start(f"{arguments} --genesis net/genesis.toml --json")
        return json.loads(process.communicate()[0])

    def start_gateway(self, venue: int, journal: str, flags: str = "") -> "subprocess.Popen[str]":
        return self.start(
            f"gateway --genesis net/genesis.toml --key net/venues/venue-{venue}.key "
            f"--journal {journal} --listen 127.0.0.1:0 {flags}"
        )

    def stop(self) -> None:
        for process in reversed(self.processes):
            process.terminate()
            process.wait()


@contextmanager
def stalled(chain: Chain, frozen: int = 2) -> Iterator[None]:
    for pid in chain.pids[:frozen]:
        os.kill(pid, signal.SIGSTOP)
    try:
        yield
    finally:
        for pid in chain.pids[:frozen]:
            os.kill(pid, signal.SIGCONT)


class Gateway:
    def __init__(self, chain: Chain, venue: int, journal: str, flags: str = "") -> None:
        self.process = chain.start_gateway(venue, journal, flags)
        assert self.process.stdout
        self.port = int(self.process.stdout.readline().rsplit(":", 1)[1])
        self.token = (chain.folder / f"{journal}.token").read_text().strip()
        self.description = json.load(self.send("GET", "/openapi.json").getresponse(), object_hook=closed)

    def send(self, method: str, path: str, body: bytes = b"", **headers: str) -> http.client.HTTPConnection:
        connection = http.client.HTTPConnection("127.0.0.1", self.port, timeout=200)
        connection.request(method, path, body, {"Authorization": f"Bearer {self.token}"} | headers)
        return connection

    def call(self, method: str, path: str, body: bytes = b"", **headers: str) -> Answer:
        response = self.send(method, path, body, **headers).getresponse()
        if response.headers["Content-Type"] != "application/json":
            assert response.status == 200
            return Answer(200, response.read())
        answer = Answer(response.status, json.load(response))
        if "error" in answer.body and not path.startswith("/health"):
            assert answer.body["error"]["class"] != ("final" if answer.status >= 500 else "retry"), answer
        components = self.description["components"]
        promised = self.description["paths"]["/cycles"]["get"]["responses"]["default"]
        for route, methods in self.description["paths"].items():
            is_called = re.fullmatch(re.sub(r"{\w+}", "[^/]+", route), path.split("?")[0])
            if is_called and answer.status == 200:
                promised = methods[method.lower()]["responses"]["200"]
        schema = promised["content"]["application/json"]["schema"]
        jsonschema.validate(answer.body, schema | {"components": components})
        return answer

    def ok(self, method: str, path: str, body: bytes = b"") -> Any:
        answer = self.call(method, path, body)
        assert answer.status == 200, answer
        return answer.body

    def balance(self, account: int) -> int:
        return int(self.ok("GET", f"/accounts/{account}")["account"]["balance"])
