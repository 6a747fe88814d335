"""The release of protocol 12 founds a private chain, and today's program takes it over while it runs."""

import json
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor

from consortium import EVERYONE, Consortium, release, until
from test_releases import CHAIR, INDEX, OTHER_VENUE, READER, assert_kept, pay

AUDITOR = ["--key", "regulator/auditor.key"]
OWN_OPENING = ["--accounts", "openings/venue-0.csv"]
EXPORT = ["history", "export", "log", *AUDITOR]


def found(chain: Consortium, name: str) -> None:
    chain.program = release(12)
    chain.run("keygen", "councillor", "chair")
    chain.run("keygen", "auditor", "regulator")
    council = ["--threshold", 1, "--notice-s", 0, "chair/councillor.toml"]
    chain.found("--private", *council, "regulator/auditor.toml", name=name)
    chain.start()


def restart(chain: Consortium, v: int) -> None:
    """Kills a validator, and starts it with the program of the moment."""
    chain.kill([v])
    chain.start([v])


def sign_raising(chain: Consortium) -> list[object]:
    """The command that hands in a decree for protocol 13."""
    (chain.home / "orders").write_text('{"version": 13}')
    digest = chain.run("council", "draft", "orders", *READER, "--out", "decree")["digest"]
    chain.run("council", "sign", "decree", *CHAIR, "--agree", digest, "--out", "signed")
    return ["council", "submit", "signed", "--id", 1, *OTHER_VENUE]


class Load:
    """Venue 0 pays cycle after cycle with the released program, to the same account."""

    def __init__(self, chain: Consortium) -> None:
        self.chain, self.paid, self.is_over = chain, 0, threading.Event()

    def run(self) -> None:
        (self.chain.home / "load").write_text('{"settle": [[999, -1], [1999, 1]]}\n' * 20)
        while not self.is_over.wait(0.05):
            words = ["submit", "load", "--id", 100 + self.paid, *READER, "--journal", "load.journal"]
            command = [release(12), *map(str, words), "--timeout", "180", "--json"]
            ended = subprocess.run(command, cwd=self.chain.home, capture_output=True)
            assert ended.returncode == 0, ended
            assert json.loads(ended.stdout)["failures"] == []
            self.paid += 1


def test_it_is_upgraded_one_validator_at_a_time_under_load_and_then_raised(programs: Consortium) -> None:
    chain, load = programs, Load(programs)
    found(chain, "rehearsal")
    receipts = pay(chain, 1)
    chain.run(*INDEX, *OWN_OPENING, "--until", "now")
    chain.run(*EXPORT, "--until", "now")

    with ThreadPoolExecutor() as threads:
        paying = threads.submit(load.run)

        def goes_on() -> None:
            earlier = load.paid
            until("cycles are paid", lambda: paying.result() if paying.done() else load.paid > earlier + 1)

        try:
            # The first goes forward, back and forward again. The second crashes as it starts.
            for program in chain.today, release(12), chain.today:
                chain.program = program
                restart(chain, 0)
                goes_on()
            chain.kill([1])
            chain.launch(1)
            chain.status(1)
            for v in 1, 2:
                restart(chain, v)
                goes_on()

            raising = sign_raising(chain)
            refusal = chain.attempt(*raising)["error"]
            assert refusal["code"] == "not_upgraded"
            assert [v for v in EVERYONE if f"validator {v} " in refusal["message"]] == [3]
            assert chain.run("epochs", *READER)["protocol_version"] == 12
            chain.run(*raising, "--without", 3)
            until("the old program stops", lambda: chain.nodes[3].poll() is not None)
            assert "upgrade_needed" in (chain.home / "v3.log").read_text()
            del chain.nodes[3]
            goes_on()
            chain.start([3])
            restart(chain, 1)
            goes_on()
        finally:
            load.is_over.set()
        paying.result()

    assert chain.run(*raising)["outcome"] == "ok"
    assert chain.run("epochs", *READER)["protocol_version"] == 13
    for program in release(12), chain.today:
        chain.program = program
        receipts |= pay(chain, len(receipts) + 1)
        assert_kept(chain, receipts)
    top = chain.pay(40)[-1][0]
    for v in EVERYONE:
        assert chain.paid(1998, v, top) == 20 * load.paid
        assert [chain.paid(number, v, top) for number in receipts] == [1100] * 3

    last = chain.run(*INDEX, *OWN_OPENING, "--until", "now")["height"]
    assert chain.run("books", "verify", 0, *READER)["differences"] == []
    chain.run(*EXPORT, "--until", f"height:{last}")
    audit = chain.run("audit", "--history", "log", "--accounts", "openings/accounts.csv")
    assert audit["from_height"] == 1
    assert audit["heights"] >= top


def test_a_real_chain_cannot_enter_the_unfinished_protocol(programs: Consortium) -> None:
    chain = programs
    chain.program = chain.today
    chain.run("keygen", "councillor", "chair")
    chain.found("--threshold", 1, "--notice-s", 0, "chair/councillor.toml")
    chain.start()
    refusal = chain.attempt(*sign_raising(chain))["error"]
    assert all(f"validator {v} lacks it" in refusal["message"] for v in EVERYONE)
