"""Commands and followers on a private chain that admits, suspends, changes keys and stalls."""

import asyncio
import http.client
import json
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import pytest
from tidewater import Client, Genesis, Key

from consortium import PATIENCE_S, until
from gateways import Gateway
from harbour import LEDGER, TWO_ASSETS, Harbour
from test_classes import NOOP, told
from test_decrees import Private, private
from test_stolen_keys import BINARY, connect

__all__ = ["private"]


@pytest.fixture
def chain(private: Private) -> Private:
    private.begin()
    private.start()
    return private


def test_an_admitted_venue_keeps_books_with_no_opening_and_through_a_suspension(chain: Private) -> None:
    chain.run("keygen", "venue", "w3")
    chain.change({"admit": 3, "files": ["w3/venue.toml"]})
    [outcome] = chain.outcomes(3, [{"open": {"asset": 0}}])
    account = outcome["opened"]
    with open(chain.home / "index.log", "w") as log:
        words = [chain.program, "index", "--key", "w3/venue.key"]
        indexer = subprocess.Popen(words, cwd=chain.home, stderr=log)
    chain.children.append(indexer)

    def is_booked(balance: int) -> bool:
        assert indexer.poll() is None, (chain.home / "index.log").read_text()
        return bool(chain.attempt("books", "statement", account).get("closing") == str(balance))

    chain.outcomes(0, [{"settle": [[0, -9], [account, 9]]}])
    until("it is booked", lambda: is_booked(9))
    chain.decree([{"suspend": {"venue": 3, "pledgees": "keep"}}])
    until("it waits", lambda: is_booked(9) and "resume this venue" in (chain.home / "index.log").read_text())
    chain.decree([{"resume": 3}])
    chain.outcomes(0, [{"settle": [[0, -1], [account, 1]]}])
    until("it goes on", lambda: is_booked(10))


def test_a_wait_for_a_batch_ends_when_its_key_is_replaced(chain: Private) -> None:
    chain.run("keygen", "venue", "new")
    # One batch of venue 1 that nobody has sent, with its first nonce and no deadline.
    body, status, waited = bytes([1, *[0] * 32, 1, 0, 0, 0]), 200, 0.0
    with connect(chain, "w1/venue.key") as link, ThreadPoolExecutor() as pool:
        change = pool.submit(chain.change, {"rekey": 1, "files": ["new/venue.toml"]})
        while status == 200 and not (change.done() and change.exception()):
            began = time.monotonic()
            link.request("POST", "/v1/answers?wait_ms=30000", body, BINARY)
            response = link.getresponse()
            status, answer = response.status, response.read()
            waited = time.monotonic() - began if status == 200 else waited
        change.result()
    assert status == 401, answer
    assert waited < 30, "the last wait ran to its end"


def test_refreshing_the_epochs_loses_nothing_and_a_stall_is_named(
    chain: Private, monkeypatch: pytest.MonkeyPatch
) -> None:
    chain.change({"set": {"checkpoint_heights": 300}})
    file = chain.home / "epochs.json"
    (chain.home / "client.toml").write_text("key = 'w0/venue.key'\nepochs = 'epochs.json'\n")
    monkeypatch.setenv("TIDEWATER_CLIENT", "client.toml")
    for refresh in "--json > epochs.json", "--out epochs.json":
        file.unlink(missing_ok=True)
        for _ in range(2):
            subprocess.run(f"{chain.program} epochs {refresh}", shell=True, cwd=chain.home, check=True)
            assert len(json.loads(file.read_text())["hand_overs"]) == 1
    chain.run("submit", chain.write_lines("noop", [NOOP]), "--journal", "journal", "--id", 50)
    assert chain.refusal("epochs", "--out", "w0/venue.key") == "bad_epochs"

    assert "--key" in chain.words("client-certificate", "out.pem"), "the key that pays must be named"
    assert not (chain.home / "out.pem").exists()

    chain.kill([2, 3])
    assert told(chain.attempt("account", 0)) == ("not_current", "retry")
    chain.kill()
    assert chain.run("epochs", "--out", "epochs.json")["current"] is False
    assert len(json.loads(file.read_text())["hand_overs"]) == 1
    words = [chain.program, "statement", "0", "--from", "1", "--epoch", "1", "--until", "9"]
    statement = subprocess.Popen(words, cwd=chain.home, stderr=subprocess.PIPE)
    chain.children.append(statement)
    assert statement.stderr
    with ThreadPoolExecutor() as pool:
        line = pool.submit(statement.stderr.readline)
        try:
            assert b"goes on waiting" in line.result(PATIENCE_S)
        finally:
            statement.kill()


def test_an_admitted_venues_books_have_the_assets_that_were_listed_before(chain: Private) -> None:
    def list_asset(name: str) -> None:
        chain.decree([{"list": {"name": name, "decimals": 3, "venue": 0, "supply": 5000}}])

    list_asset("EUR")
    chain.run("keygen", "venue", "w3")
    chain.change({"admit": 3, "files": ["w3/venue.toml"]})
    list_asset("GBP")
    opened = chain.outcomes(3, [{"open": {"asset": asset}} for asset in (1, 2)])
    assert chain.outcomes(0, [{"settle": [[300, -1234], [opened[0]["opened"], 1234]]}]) == ["ok"]
    for name in "JPY", "CHF":
        chain.run("index", "--key", "w3/venue.key", "--until", "now")
        held = chain.run("books", "balances", 3)["accounts"]
        assert [(it["asset"], it["balance"]) for it in held] == [("EUR", "1234"), ("GBP", "0")]
        list_asset(name)

    async def convert() -> None:
        genesis = Genesis.load(chain.home / "genesis.toml")
        async with Client(genesis, key=Key.load(chain.home / "w3/venue.key")) as client:
            await client.asset(1)
        assert str(genesis.decimal(1, 1234)) == "1.234"

    asyncio.run(convert())


def test_a_new_client_reads_accounts_of_a_chain_that_has_gone_private(empty: Harbour) -> None:
    empty.set_up(empty.assemble(LEDGER, "--notice-s", 0))
    empty.start()
    empty.run("keygen", "auditor", "regulator")
    empty.decree([{"auditors": 1, "files": ["regulator/auditor.toml"]}, {"set": {"private": 1}}])
    until("it is private", lambda: empty.run("epochs", "--key", "w0/venue.key")["epoch"] == 1)
    height = empty.run("account", 0, "--key", "w0/venue.key")["height"]

    async def read() -> list[int]:
        genesis = Genesis.load(empty.home / "genesis.toml")
        async with Client(genesis, key=Key.load(empty.home / "w0/venue.key")) as client:
            return list((await client.accounts([0, 2000], at_least=height)).accounts)

    assert asyncio.run(read()) == [0]


def test_a_trade_is_drafted_and_signed_again_after_both_keys_are_replaced(private: Private) -> None:
    chain = private
    chain.begin(TWO_ASSETS)
    chain.start()
    trade = chain.write_lines("trade", [{"settle": [[200, -7], [100, 7]]}])

    def draft(life_s: int, number: int = 5) -> str:
        words = ["cosign", "draft", trade, "--cosigner", "2:5", "--valid-for", life_s, "--out", "draft"]
        return str(chain.run(*words, *chain.desk(1, number))["digest"])

    def sign(digest: str) -> Any:
        words = ["cosign", "sign", "draft", "--agree", digest, "--max-valid-for", 999, "--allow-renewal"]
        return chain.attempt(*words, "--out", "signed", *chain.desk(2, 5))

    def rekey(venue: int) -> None:
        chain.run("keygen", "venue", f"new{venue}")
        chain.change({"rekey": venue, "files": [f"new{venue}/venue.toml"]})
        assert chain.refusal("delegate", "clerk.key", "--key", f"w{venue}/venue.key") == "bad_credential"
        (chain.home / f"new{venue}/venue.key").replace(chain.home / f"w{venue}/venue.key")

    assert draft(9000) != draft(900), "a shorter life makes a new draft"
    rekey(1)
    digest = draft(900)
    assert "error" not in sign(digest)
    rekey(2)
    assert "error" not in sign(digest)
    assert chain.run("cosign", "settle", *chain.desk(2, 5))["outcomes"] == ["ok"]
    assert told(sign(draft(900, number=6))) == ("id_in_use", "person")

    gateway = Gateway(chain, "south", "--key", "w2/venue.key", "--journal", "south")
    link = http.client.HTTPConnection("127.0.0.1", gateway.port, PATIENCE_S)
    token = {"Authorization": f"Bearer {gateway.token_file.read_text().strip()}"}
    link.request("POST", "/drafts/review", (chain.home / "draft").read_bytes(), token)
    assert [(it["asset"], it["pay"]) for it in json.load(link.getresponse())["totals"]] == [(0, "7")]
