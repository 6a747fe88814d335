"""Venues and validators that came later, on a private chain whose council is busy."""

import shutil
import subprocess

import pytest

from consortium import until
from disasters import Disaster, code
from gateways import Gateway
from harbour import ASSETS, Harbour
from past import ADMITTED, AUDITOR, HEIR, Past
from test_epochs import await_epoch

NEWCOMER = ["--key", f"w{ADMITTED}/venue.key"]


def test_an_admitted_payee_proves_a_payment_by_its_export_and_guesses_no_currency(past: Past) -> None:
    past.decree([{"list": {"name": "EUR", "decimals": 2, "kind": "currency", "venue": 0, "supply": 900}}])
    past.run("keygen", "venue", "w4")
    past.decree([{"admit": 4, "files": ["w4/venue.toml"]}])
    await_epoch(past, 2)
    payee = ["--key", "w4/venue.key"]
    account = past.outcomes(4, [{"open": {"asset": 1}}])[0]["opened"]
    assert past.outcomes(0, [{"settle": [[300, -7], [account, 7]]}]) == ["ok"]
    paid = f"height:{past.run('history', 'export', 'exported', *payee, '--until', 'now')['height']}"
    past.decree([{"asset": {"asset": 1, "kind": "security", "issuer": 1}}])
    end = past.run("history", "export", "exported", *payee, "--until", "now")["height"]

    def camt(books: str) -> str:
        return past.words("books", "statement", account, "--to", paid, "--camt053", "--books", books)

    past.run("index", *payee, "--books", "late.db", "--until", "now")
    assert "cannot tell which kind" in camt("late.db")
    past.run("history", "export", "whole", *AUDITOR, "--until", "now")
    past.run("index", "--venue", 4, *AUDITOR, "--history", "whole", "--books", "audit.db", "--until", "now")
    assert "<Ccy>EUR" in camt("audit.db")
    past.run("index", "--venue", 4, *AUDITOR, "--books", "followed.db", "--until", "now")
    assert "<Ccy>EUR" in camt("followed.db")
    past.kill()
    past.run(
        "index", "--venue", 4, "--history", "exported", "--books", "judge.db", "--until", f"height:{end}"
    )
    assert past.run("books", "statement", account, "--books", "judge.db")["closing"] == "7"
    assert "<Ccy>EUR" in camt("judge.db")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="known issue late-books-lack-an-earlier-kind")
def test_an_admitted_venues_late_books_know_the_kind_that_an_asset_had(past: Past) -> None:
    account = past.outcomes(ADMITTED, [{"open": {"asset": 0}}])[0]["opened"]
    before = f"height:{past.run('account', account, *NEWCOMER)['height']}"
    past.decree([{"asset": {"asset": 0, "kind": "security", "issuer": 1}}])
    past.run("index", *NEWCOMER, "--until", "now")
    assert "<Ccy>USD" in past.words("books", "statement", account, "--to", before, "--camt053")


def test_status_asks_the_present_holder_of_a_number_and_a_replaced_key_is_told_so(past: Past) -> None:
    past.outcomes(ADMITTED, [{"noop": {}}])
    past.run("keygen", "venue", "new")
    past.decree([{"rekey": ADMITTED, "files": ["new/venue.toml"]}])
    await_epoch(past, 2)
    assert code(past.attempt("submit", "cycle", *past.desk(ADMITTED))) == "bad_credential"

    # The founder's number goes to a new machine, so that the numbers are those of the genesis again.
    past.make_validator(4)
    past.set_up(past.chain_id, "--number", 0, validators=[4])
    shutil.copy(past.home / "v1/epochs.json", past.home / "v4")
    past.launch(4)
    past.decree([{"seat": 0, "files": ["v4/validator.toml"]}, {"unseat": HEIR}])
    await_epoch(past, 3)
    until("the newcomer is healthy", lambda: past.is_healthy(4))
    past.kill([0])
    until("it answers", lambda: past.attempt("status", *AUDITOR)["validators"][0]["height"])


@pytest.mark.parametrize("version", [12])
def test_a_lender_neither_signs_nor_sends_a_void_pledge(disaster: Disaster) -> None:
    chain = disaster
    chain.decree([{"suspend": {"venue": 1, "pledgees": "keep"}}, {"administer": {"venue": 1, "by": 0}}])
    life = 3600

    def draft(number: int, account: int) -> None:
        pledge = {"restrict": {"account": account, "to": {"pledged": {"venue": 2, "until": 9 * 10**12}}}}
        deal = chain.write_lines("deal", [pledge, {"settle": [[200, -5], [1, 5]]}])
        terms = ["--cosigner", f"2:{number}", "--out", f"{number}.draft", "--valid-for", life]
        chain.run("cosign", "draft", deal, *terms, *chain.desk(0, number))

    def sign(number: int) -> str:
        digest = chain.run("cosign", "review", f"{number}.draft", "--venue", 2)["digest"]
        terms = ["--agree", digest, "--out", f"{number}.signed", "--max-valid-for", 2 * life]
        return code(chain.attempt("cosign", "sign", f"{number}.draft", *terms, *chain.desk(2, number)))

    draft(101, 101)
    draft(102, 102)
    assert sign(101) == "ok"
    chain.decree([{"administer": {"venue": 1, "by": 0, "void_pledges": True}}])
    assert code(chain.attempt("cosign", "settle", *chain.desk(2, 101))) == "suspended"
    assert sign(102) == "suspended"
    draft(103, 3)
    assert sign(103) == "ok", "the administrator's own pledges are good"
    assert chain.run("cosign", "settle", "103.signed", *chain.desk(2, 103))["outcomes"] == ["ok", "ok"]


def test_a_reading_gateway_names_a_suspension(past: Past) -> None:
    past.run("delegate", "clerk.key", *NEWCOMER)
    past.children.append(subprocess.Popen([past.program, "index", "--key", "clerk.key"], cwd=past.home))
    gateway = Gateway(past, "reader", "--key", "clerk.key")
    gateway.await_health()
    past.decree([{"suspend": {"venue": ADMITTED, "pledgees": "keep"}}])
    gateway.await_health("suspended")


def test_a_venue_that_joins_a_chain_gone_private_needs_no_opening(empty: Harbour) -> None:
    (empty.home / "given.csv").write_text("account,asset,venue,balance\n0,0,0,50\n")
    empty.set_up(
        empty.assemble(ASSETS, "--accounts", "given.csv", "--notice-s", 0), "--accounts", "given.csv"
    )
    empty.start()
    empty.run("keygen", "auditor", "regulator")
    empty.run("keygen", "venue", f"w{ADMITTED}")
    empty.decree([{"auditors": 1, "files": ["regulator/auditor.toml"]}, {"set": {"private": 1}}])
    until("it is private", lambda: empty.run("epochs", "--key", "w0/venue.key")["epoch"] == 1)
    empty.decree([{"admit": ADMITTED, "files": [f"w{ADMITTED}/venue.toml"]}])
    await_epoch(empty, 2)
    account = empty.outcomes(ADMITTED, [{"open": {"asset": 0}}])[0]["opened"]
    empty.outcomes(0, [{"settle": [[0, -7], [account, 7]], "ref": "T-1"}])
    empty.run("index", *NEWCOMER, "--until", "now", "--accounts", "missing.csv")
    assert empty.run("books", "statement", account)["closing"] == "7"
    assert empty.run("books", "reference", "T-1")["transactions"]
