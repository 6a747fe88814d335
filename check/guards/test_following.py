"""Commands and followers on a private chain that admits, suspends, changes keys and stalls."""

import json
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from consortium import PATIENCE_S, until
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
