"""A read-only gateway on a real chain, which is private unless a test says otherwise."""

import json
import sqlite3
import subprocess
from collections.abc import Iterator
from contextlib import closing
from typing import Any
from urllib.parse import quote

import pytest

from consortium import until
from gateways import Gateway
from harbour import Harbour

AWKWARD = "a/b?c&d=+ %'\"<#>"
DIRECTORY = "account,id,asset\n0,alice,USD\n1,bob,USD\n2,5,USD\n3,wrong,EUR\n100,south,USD\n"


class Office:
    def __init__(self, chain: Harbour, is_private: bool) -> None:
        opening = ["--accounts", "openings/venue-0.csv"] * is_private
        everyones = ["--accounts", "openings/accounts.csv"] * is_private
        ledger = "venues = 3\nassets = [{ name = 'USD', decimals = 2 }, 'EUR']\naccounts = ["
        ledger += ", ".join(f"{{ count = 100, asset = 0, venue = {n}, balance = 1000 }}" for n in range(3))
        chain.set_up(chain.assemble(f"{ledger}]", *["--private"] * is_private), *everyones)
        chain.start()
        (chain.home / "names.csv").write_text(DIRECTORY)
        self.chain, self.delegation = chain, chain.run("delegate", "clerk.key", "--key", "w0/venue.key")
        self.gateway = Gateway(chain, "clerk", "--key", "clerk.key", "--directory", "names.csv")
        self.gateway.await_health("no_books")
        self.indexer = chain.spawn("index", "--key", "clerk.key", "--venue", 0, "--period-rows", 50, *opening)
        self.gateway.await_health()

    def ask(self, path: str) -> Any:
        """A busy machine may keep the indexer back, and the answer then says so."""
        return until(
            "it is current", lambda: (it := self.gateway.ok("GET", path)).get("current", True) and it
        )

    def pages(self, path: str, field: str) -> Iterator[Any]:
        page = self.ask(path)
        yield from page[field]
        while "next" in page:
            end, page = page["to"], self.gateway.ok("GET", f"{path}&after={page['next']}")
            assert page["to"] == end
            yield from page[field]

    def verified(self, path: str) -> str:
        (self.chain.home / "proof.json").write_text(json.dumps(self.gateway.ok("GET", path)))
        return self.chain.words("verify", "proof.json")


@pytest.fixture
def office(empty: Harbour) -> Office:
    return Office(empty, is_private=True)


def pay(payer: int, payee: int, amount: int, ref: str) -> Any:
    return {"settle": [[payer, -amount], [payee, amount]], "ref": ref}


def test_a_payment_is_found_by_its_reference_and_a_customer_by_name(office: Office) -> None:
    chain = office.chain
    chain.outcomes(0, [pay(0, 1, 250, AWKWARD), pay(0, 100, 5000, "T-2"), pay(1, 100, 1, "T-3")])
    chain.outcomes(1, [pay(100, 0, 7, AWKWARD), pay(100, 101, 1, AWKWARD), pay(100, 0, 5000, "theirs")])
    ours, theirs = office.ask(f"/payments?ref={quote(AWKWARD, safe='')}")["payments"]
    assert (ours["signer"], ours["id"], ours["cycle_line"], ours["result"]) == (0, "1", 1, "ok")
    assert [(it["name"], it["decimal"], it["asset"]) for it in ours["moved"]] == [
        ("alice", "-2.50", "USD"),
        ("bob", "2.50", "USD"),
    ]
    assert (theirs["signer"], theirs.get("id"), [it["amount"] for it in theirs["moved"]]) == (1, None, ["7"])
    assert office.ask("/payments?ref=T-")["payments"] == []

    [failed] = office.ask("/failures?name=alice")["payments"]
    assert (failed["ref"], failed["cycle_line"], failed["result"]) == ("T-2", 2, "insufficient_funds")
    assert (failed["moved"], failed["asked"][0]["decimal"]) == ([], "-50.00")
    assert office.ask("/failures")["payments"] == [failed]
    assert office.ask("/failures?account=1")["payments"] == []
    assert [it["ref"] for it in chain.run("books", "failures", 0)["failures"]] == ["T-2"]

    statement = office.ask("/statement?name=alice/USD")
    assert [statement[it]["decimal"] for it in ("opening", "closing")] == ["10.00", "7.57"]
    assert [(it.get("id"), it["decimal"]) for it in statement["lines"]] == [("1", "-2.50"), (None, "0.07")]
    later = office.ask(f"/statement?account=0&from=height:{ours['height']}")
    assert (later["opening"]["amount"], len(later["lines"])) == ("750", 1)
    assert office.ask("/statement?name=5")["closing"]["account"] == 2, "a name may be digits"
    then = office.ask(f"/balances?at={later['from']['moment']}")["balances"]
    assert (len(then), then[0]["name"], then[0]["amount"]) == (100, "alice", "750")
    assert [(it["name"], it["decimals"]) for it in office.ask("/assets")["assets"]] == [
        ("USD", 2),
        ("EUR", 0),
    ]


def test_pages_join_and_each_trade_of_a_large_net_keeps_its_line(office: Office) -> None:
    chain, lines = office.chain, range(1, 8301)
    fails, named = [2, 8192, 8193, 8300], [1, 2, 3, 8192, 8193, 8194, 8300]
    trades = [
        pay(0, 1, 10**6 if n in fails else 1, "same") if n in named else pay(4 + n % 2, 5 - n % 2, 1, f"{n}")
        for n in lines
    ]
    file = chain.home / chain.write_lines("spaced", trades)
    file.write_text("\n" + file.read_text())
    told = chain.run("submit", file, "--net", *chain.desk(0))["failures"]
    assert [(it["line"], it["cycle_line"]) for it in told] == [(n + 1, n) for n in fails]
    for n in range(3):
        chain.outcomes(0, [pay(0, 1, 1, "same")] * 20 + [pay(0, 1, 10**6, f"last-{n}")])
    places = [(it["id"], it["cycle_line"]) for it in office.pages("/payments?ref=same&limit=3", "payments")]
    assert places == [("1", n) for n in named] + [(f"{id}", n) for id in (2, 3, 4) for n in range(1, 21)]
    failures = [it["cycle_line"] for it in office.pages("/failures?name=bob&limit=2", "payments")]
    assert failures == [*fails, 21, 21, 21]
    paged = list(office.pages("/statement?name=bob&limit=7", "lines"))
    assert paged == office.ask("/statement?name=bob")["lines"]
    assert [it["cycle_line"] for it in paged[:4]] == [1, 3, 8194, 1]

    events, cursor = [], "0"
    while len(events) < len(fails):
        page = office.gateway.ok("GET", f"/events?after={cursor}")
        events, cursor = events + [it for it in page["events"] if it["type"] == "failure"], page["cursor"]
    assert [it["cycle_line"] for it in events[: len(fails)]] == fails
    looked_up = [chain.run("nonce", 0, f"1:{n}", "--key", "clerk.key")["outcome"] for n in (8193, 8194)]
    assert looked_up == ["insufficient_funds", "ok"]
    assert "net 2, its line 2" in office.verified("/proof?id=1&cycle_line=8194")


def test_a_hidden_payment_is_found_in_books_of_version_3_and_after_their_upgrade(office: Office) -> None:
    chain = office.chain
    chain.outcomes(1, [pay(100, 0, 1, "in"), pay(100, 1, 2, "other"), pay(100, 1, 3, "in")], "--net")
    chain.outcomes(1, [{"settle": [[100, -9], [2, 5], [0, 4]], "ref": "in"}])
    found = office.ask("/payments?ref=in")["payments"]
    assert [[(it["account"], it["amount"]) for it in one["moved"]] for one in found] == [
        [(0, "1")],
        [(1, "3")],
        [(2, "5"), (0, "4")],
    ]
    office.indexer.terminate()
    office.indexer.wait()
    answer = chain.run("books", "reference", "in")["transactions"]
    with closing(sqlite3.connect(chain.home / "books.db")) as books, books:
        [(noted,)] = books.execute("SELECT last_rows FROM books")
        books.execute("UPDATE books SET version = 3, last_rows = ?", [noted.rsplit(" ", 2)[0]])
        books.executescript("DROP TABLE failed_trades; DROP TABLE withheld_accounts")
    assert chain.run("books", "reference", "in")["transactions"] == answer
    chain.run("index", "--key", "clerk.key", "--until", "now")
    assert chain.run("books", "reference", "in")["transactions"] == answer
    assert chain.run("books", "failures")["failures"] == []


def test_a_read_only_gateway_moves_nothing_and_no_final_refusal_is_a_server_error(office: Office) -> None:
    chain, gateway = office.chain, office.gateway
    for route, methods in gateway.ok("GET", "/openapi.json")["paths"].items():
        for method in methods:
            if method in ("put", "delete") or route.startswith(("/cycles", "/rights")):
                assert gateway.refusal(method.upper(), route.format(id=9), pay(0, 1, 1, "T")) == (
                    403,
                    "read_only",
                )
    chain.outcomes(0, [pay(0, 1, 1, "T")] * 2)
    cursor = office.ask("/payments?ref=T&limit=1")["next"]
    for path, refusal in {
        "/payments": (400, "bad_request"),
        "/payments?ref=T&limit=0": (400, "bad_request"),
        "/payments?ref=T&from=monday": (400, "bad_request"),
        "/payments?ref=T&after=1_2": (400, "bad_cursor"),
        f"/payments?ref=T&to=0&after={cursor}": (400, "bad_cursor"),
        "/failures?from=2&to=1": (400, "bad_span"),
        "/statement": (400, "bad_request"),
        "/statement?account=0&name=bob": (400, "bad_request"),
        "/statement?account=0&from=2027-01-04&to=2027-01-04": (400, "bad_span"),
        "/statement?name=wrong": (400, "bad_directory"),
        "/statement?name=M%FCller": (404, "unknown_name"),
        "/statement?name=nobody": (404, "unknown_name"),
        "/statement?name=south": (404, "unknown_account"),
        "/failures?account=100": (404, "unknown_account"),
        "/proof?id=1&cycle_line=0": (400, "bad_request"),
        "/proof?id=1&cycle_line=3": (404, "unknown_id"),
        "/proof?id=2": (404, "unknown_id"),
    }.items():
        assert gateway.refusal("GET", path) == refusal, path
    assert office.ask("/payments?ref=%00")["payments"] == []

    office.indexer.terminate()
    gateway.await_health("books_behind")
    assert gateway.ok("GET", "/payments?ref=T")["current"] is False
    chain.decree([{"suspend": {"venue": 0, "pledgees": "block"}}])
    until("it is refused", lambda: gateway.refusal("GET", "/accounts/0")[0] == 403)
    for path in "/assets", "/proof?id=1", "/ids", "/events", "/accounts?numbers=0-9", "/payments?ref=T":
        until(f"{path} is answered or refused", lambda path=path: gateway.call("GET", path)[0] < 500)


def test_a_read_only_gateway_takes_no_paying_key_and_no_books_but_its_venues(office: Office) -> None:
    chain = office.chain
    for key in "w0/venue.key", "regulator/auditor.key":
        command = [chain.program, "gateway", "--key", key, "--listen", "127.0.0.1:0"]
        assert b"is no read key" in subprocess.run(command, cwd=chain.home, capture_output=True).stderr
    everyones = ["--books", "all.db", "--accounts", "openings/accounts.csv"]
    chain.run("index", "--key", "regulator/auditor.key", *everyones, "--until", 1)
    gateway = Gateway(chain, "curious", "--key", "clerk.key", "--books", "all.db")
    assert gateway.refusal("GET", "/statement?account=100&to=1") == (409, "other_books")


@pytest.mark.parametrize("is_private", [True, False], ids=["private", "open"])
def test_a_proof_names_its_assets_and_shows_no_balance(empty: Harbour, is_private: bool) -> None:
    office, chain = Office(empty, is_private), empty
    chain.decree([{"list": {"name": "GILT", "decimals": 0, "venue": 0, "supply": "987654321"}}])
    [cash, bonds] = (it["opened"] for it in chain.outcomes(1, [{"open": {"asset": n}} for n in (0, 2)]))
    [own] = (it["opened"] for it in chain.outcomes(0, [{"open": {"asset": 0}}]))
    trade = {"settle": [[own, -200], [cash, 200], [300, -7], [bonds, 7]]}
    assert chain.outcomes(0, [pay(0, own, 777, "T"), trade]) == ["ok", "ok"]
    shown = office.verified("/proof?id=4&cycle_line=2")
    assert f"account {cash}: +2.00 USD" in shown
    assert f"account {bonds}: +7 GILT" in shown

    chain.run("nonce", 0, "4:2", "--key", "clerk.key", "--save", "saved.json")
    assert chain.run("verify", "saved.json")["assets"][str(bonds)] == "GILT"
    saved = json.loads((chain.home / "saved.json").read_text())
    assert (577).to_bytes(8, "little").hex() not in "".join(saved["labels"])
    first = saved["labels"][0]
    for false in first[:-2] + f"{int(first[-2:], 16) ^ 1:02x}", first + "00", "z":
        (chain.home / "false.json").write_text(json.dumps(saved | {"labels": [false]}))
        assert chain.refusal("verify", "false.json") == "false_receipt"
