"""The release of protocol 12 founds a private chain, and today's program takes it over while it runs."""

import json
import re
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from typing import Any
from urllib.request import Request, urlopen

from consortium import BALANCE, EVERYONE, PATIENCE_S, Consortium, release, until
from test_releases import CHAIR, INDEX, OTHER_VENUE, READER, assert_goes_on, assert_kept, outcome, pay

AUDITOR = ["--key", "regulator/auditor.key"]
OWN_OPENING = ["--accounts", "openings/venue-0.csv"]
EXPORT = ["history", "export", "log", *AUDITOR]


def found(chain: Consortium) -> None:
    chain.program = release(12)
    chain.run("keygen", "councillor", "chair")
    chain.run("keygen", "auditor", "regulator")
    council = ["--threshold", 1, "--notice-s", 0, "chair/councillor.toml"]
    chain.found("--private", *council, "regulator/auditor.toml")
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
    found(chain)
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


def trade(chain: Consortium, number: int) -> None:
    """Each venue pays the other. Venue 0 sees only a part of either, and venue 1's is a named net."""
    named = [{"settle": [[1000, -900], [0, 900]], "ref": f"T{number}"}, {"settle": [[1000, -3], [0, 3]]}]
    assert "netted" in outcome(chain, number, {"net": named, "ref": f"N{number}"}, OTHER_VENUE)
    assert outcome(chain, number, {"settle": [[1000, 5], [0, -5]], "ref": f"S{number}"}) == "ok"


def movements(found: list[Any], amount: str = "delta", name: str = "ref") -> list[tuple[int, int, int, str]]:
    return [(int(it["position"]), it["line"], int(it[amount]), it[name]) for it in found]


def stated(chain: Consortium) -> list[tuple[int, int, int, str]]:
    printed = map(json.loads, chain.spawn("statement", 0, *READER).communicate()[0].splitlines())
    return movements([it for it in printed if "delta" in it])


def booked(chain: Consortium, books: str, *indexing: object) -> list[tuple[int, int, int, str]]:
    chain.run("index", *indexing, "--books", books, "--until", "now")
    return movements(chain.run("books", "statement", 0, "--books", books)["lines"], "amount", "reference")


def events(chain: Consortium, count: int) -> list[tuple[int, int, int, str]]:
    command = [chain.program, "gateway", *READER, "--journal", "gateway", "--listen", "127.0.0.1:0"]
    gateway = subprocess.Popen(command, cwd=chain.home, stdout=subprocess.PIPE, text=True)
    chain.children.append(gateway)
    assert gateway.stdout
    [url] = re.findall(r"http://[\d.:]+", gateway.stdout.readline())
    headers = {"Authorization": f"Bearer {(chain.home / 'gateway.token').read_text().strip()}"}
    found: list[Any] = []
    query = ""
    while len(found) < count:
        page = json.load(urlopen(Request(f"{url}/events{query}", headers=headers), timeout=PATIENCE_S))
        found, query = found + page["events"], f"?after={page['cursor']}"
    gateway.kill()
    gateway.communicate()
    return movements(found)


def test_both_releases_read_a_private_chain_alike_across_its_raise(programs: Consortium) -> None:
    chain, own = programs, [*READER, *OWN_OPENING]
    everyone = [*AUDITOR, "--accounts", "openings/accounts.csv"]
    found(chain)
    trade(chain, 10)
    before = booked(chain, "upgraded.db", *own), booked(chain, "old-all.db", *everyone)
    chain.kill()
    chain.program = chain.today
    chain.start()
    chain.run(*sign_raising(chain))
    until("it is raised", lambda: chain.run("epochs", *READER)["protocol_version"] == 13)
    trade(chain, 11)

    chain.program = release(12)
    trade(chain, 12)
    all_nine = stated(chain)
    assert [it[2] for it in all_nine] == [900, 3, -5] * 3
    assert events(chain, 9) == all_nine
    for books, indexing in ("old.db", own), ("old-all.db", everyone):
        assert [it[2:] for it in booked(chain, books, *indexing)] == [it[2:] for it in all_nine]
    assert chain.run("books", "verify", 0, *READER, "--books", "old.db")["differences"] == []
    assert chain.run("account", 0, *READER)["account"]["balance"] == str(BALANCE + 3 * 898)
    chain.run("history", "export", "views", *READER, "--until", "now")

    chain.program = chain.today
    assert stated(chain) == events(chain, 9) == all_nine
    for books, indexing in ("upgraded.db", own), ("new.db", own), ("new-all.db", everyone):
        numbered = booked(chain, books, *indexing)
        assert numbered[3:] == all_nine[3:], "from the raise on, a movement has one position and line"
        assert numbered[:3] == before[indexing is everyone] != all_nine[:3], "earlier ones keep theirs"
    chain.run("history", "export", "new-views", *READER, "--until", "now")
    for folder in "views", "new-views":
        booked(chain, f"{folder}.db", *own, "--history", folder)
    for books, amounts in ("new.db", [3, 900]), ("new-views.db", [3, 900]), ("views.db", [3]):
        nets = chain.run("books", "reference", "N12", "--books", books)["transactions"]
        assert sorted(int(it["amount"]) for net in nets for it in net["movements"]) == amounts


def test_a_chain_with_no_council_is_raised_by_one_hand_over_that_orders_it(programs: Consortium) -> None:
    chain = programs
    chain.program = release(12)
    chain.found("--open")
    chain.start()
    receipts = pay(chain, 1)
    chain.upgrade()
    assert chain.run("epochs", *READER)["protocol_version"] == 12
    (chain.home / "orders").write_text('{"version": 13}')
    chain.drain()
    chain.migrate("--orders", "orders")
    chain.start()
    assert_goes_on(chain, receipts, 2)
