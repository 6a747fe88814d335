"""docs/operators/deploying.md, on a real and private chain. `.ci/deploy` gives it its own network."""

import json
import os
import shutil
import time
from collections.abc import Iterator
from contextlib import closing, suppress
from pathlib import Path
from typing import Any
from urllib.request import Request, urlopen

import pytest

from consortium import PATIENCE_S, until
from harbour import LEDGER, Harbour
from pod import Pod, first_process, terminate

TOKEN = "5a" * 32
PAYMENT = b'{"settle": [[0, -7], [1, 7]]}'


class WithAPod(Harbour):
    """Validator 3 has the manifests' ports."""

    def make_validator(self, v: int) -> None:
        if v < 3:
            super().make_validator(v)
        else:
            self.run("keygen", "validator", "v3", "--address", "127.0.0.1:7400", "--api", "127.0.0.1:7401")

    def pod(self, manifest: str) -> Pod:
        return Pod(manifest, self.home, self.program)

    def read(self, name: str) -> bytes:
        return (self.home / name).read_bytes()


@pytest.fixture
def chain(tmp_path: Path) -> Iterator[WithAPod]:
    with closing(WithAPod(tmp_path, Path(os.environ["PROGRAMS"], "tidewater"))) as harbour:
        yield harbour
    with suppress(FileNotFoundError):
        print((tmp_path / "pods.log").read_text())


def page(port: int, path: str) -> str:
    with suppress(OSError), urlopen(f"http://127.0.0.1:{port}{path}", timeout=30) as answer:
        return str(answer.read().decode())
    return ""


def metric(port: int, name: str) -> int:
    samples = dict(line.split() for line in page(port, "/metrics").splitlines() if line[0] != "#")
    return int(samples.get(f"tidewater_follower_{name}", 0))


def pay(number: int) -> Any:
    request = Request(f"http://127.0.0.1:7410/cycles/{number}", PAYMENT, method="PUT")
    request.add_header("Authorization", f"Bearer {TOKEN}")
    with urlopen(request, timeout=PATIENCE_S) as answer:
        return json.load(answer)


def answer_in(pod: Pod, *words: object) -> Any:
    process = pod.start(*words, "--json")
    answer = json.loads(process.communicate(timeout=PATIENCE_S)[0])
    assert process.returncode == 0, answer
    return answer


def test_the_four_pods_settle_keep_books_and_come_back(chain: WithAPod) -> None:
    chain_id = chain.assemble(LEDGER, "--private")
    chain.set_up(chain_id, "--accounts", "openings/accounts.csv", validators=[0, 1, 2])
    setup = chain.pod("validator-setup")
    setup.give("key", "validator.key", chain.read("v3/validator.key"))
    setup.give("state", "given.toml", chain.read("genesis.toml"))
    setup.give("state", "given.csv", chain.read("openings/accounts.csv"))
    words = ["setup", ".", "--genesis", "given.toml", "--accounts", "given.csv", "--chain-id", chain_id]
    voucher = chain.run("genesis", "vouch", "v3", answer_in(setup, *words)["request"])["voucher"]
    assert answer_in(setup, *words, "--voucher", voucher)["data"] == "never_signed"

    # A first start waits for everyone. After that, nothing commits without the pod.
    validator = chain.pod("validator").start()
    chain.start([0, 1, 2])
    chain.kill([2])
    chain.run("delegate", "reader.key", "--key", "w0/venue.key")
    gateway, index, export = map(chain.pod, ["gateway", "index", "export"])
    gateway.give("genesis", "genesis.toml", chain.read("genesis.toml"))
    gateway.give("key", "venue.key", chain.read("w0/venue.key"))
    gateway.give("key", "token", TOKEN.encode())
    index.give("key", "accounts.csv", chain.read("openings/venue-0.csv"))
    for follower in index, export:
        follower.give("key", "reader.key", chain.read("reader.key"))

    for number in 1, 2:
        running = [pod.start() for pod in (gateway, index, export)]
        until("both are ready", lambda: chain.pod("validator").is_ready() and gateway.is_ready())
        height = pay(number)["batches"][0]["height"]
        until("the books have it", lambda: metric(7411, "height") >= height)  # noqa: B023
        assert abs(metric(7411, "height_timestamp_seconds") - time.time()) < 3600
        expiry = until("the export answers", lambda: metric(7412, "key_expiry_timestamp_seconds"))
        assert round((expiry - time.time()) / 86400) == 30
        # One that has not yet begun to follow ends as any command does.
        assert [terminate(pod) for pod in running] in ([0, 0, 0], [0, 0, 143])
        assert terminate(validator) == 0
        validator = chain.pod("validator").start()

    assert "1014" in json.dumps(answer_in(index, "books", "balances", 0))
    until("it is ready", lambda: page(7401, "/health"))
    assert terminate(validator) == 0
    assert all(json.loads(line)["level"] for line in chain.read("pods.log").splitlines())

    # The data's volume is lost, and no peer is left to learn from.
    chain.kill()
    shutil.rmtree(setup.volume("state"))
    setup.give("state", "given.toml", chain.read("genesis.toml"))
    setup.give("state", "given.csv", chain.read("openings/accounts.csv"))
    assert answer_in(setup, *words)["data"] == "empty"
    validator = chain.pod("validator").start()
    note = setup.volume("state") / "epochs.json.ids-3"
    until(
        "it has its note again",
        lambda: note.exists() and note.read_bytes()[32:40] == (3).to_bytes(8, "little"),
    )
    terminate(validator)


@pytest.mark.parametrize(
    "words", ["submit cycle --journal journal --id 1", "statement 0 --follow", "proxy 0"]
)
def test_any_command_ends_on_sigterm_as_the_first_process(chain: WithAPod, words: str) -> None:
    chain.assemble(LEDGER)
    pod = chain.pod("gateway")
    pod.give("state", "genesis.toml", chain.read("genesis.toml"))
    pod.give("state", "cycle", PAYMENT)
    pod.give("key", "venue.key", chain.read("w0/venue.key"))
    process = pod.start(*words.split(), "--key", "/run/key/venue.key")
    until("it catches SIGTERM", lambda: catches_sigterm(process))
    assert terminate(process) == 143


def catches_sigterm(process: Any) -> bool:
    assert process.poll() is None
    with suppress(ValueError):
        lines = Path(f"/proc/{first_process(process)}/status").read_text().splitlines()
        status = dict(line.split(":\t", 1) for line in lines)
        return status["Name"] == "tidewater" and bool(int(status["SigCgt"], 16) >> 14 & 1)
    return False
