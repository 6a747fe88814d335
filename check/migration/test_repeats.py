"""After a restart, nothing old acts by itself."""

import http.client
import json
import shutil
import subprocess
import time
from collections.abc import Callable
from contextlib import closing, suppress
from typing import Any

import pytest

from consortium import ACCOUNTS, ARCHIVE, BALANCE, EVERYONE, Consortium, until

OPEN = {"open": {"asset": 0}}
READER = ["--key", "w0/venue.key"]


@pytest.fixture
def chain(programs: Consortium) -> Consortium:
    programs.program = programs.today
    programs.found()
    programs.start()
    return programs


def pay(source: int, target: int, amount: int) -> dict[str, Any]:
    return {"settle": [[source, -amount], [target, amount]]}


def submit(
    chain: Consortium,
    venue: int,
    number: int,
    lines: list[Any],
    journal: str = "journal",
    wait_s: int = 120,
    repeats: bool = False,
) -> Any:
    (chain.home / "cycle").write_text("\n".join(map(json.dumps, lines)))
    who = ["--key", f"w{venue}/venue.key", "--journal", f"w{venue}/{journal}"] + ["--repeat-lost"] * repeats
    return chain.attempt("submit", "cycle", "--id", number, "--receipts", "saved", "--timeout", wait_s, *who)


def failed(report: Any) -> list[int]:
    return [failure["line"] for failure in report["failures"]]


def balance(chain: Consortium, account: int) -> int:
    return int(chain.run("account", account, *READER)["account"]["balance"])


def test_a_failed_line_that_was_sent_again_in_another_form_is_paid_once(chain: Consortium) -> None:
    [(before, _)] = chain.pay(7)
    first, again = (
        [pay(0, 1, 5), pay(2, 3, BALANCE + 9)],
        [pay(4, 2, BALANCE), pay(2, 3, BALANCE + 9) | {"ref": "again"}],
    )
    assert failed(submit(chain, 0, 1, first)) == [2]
    assert failed(submit(chain, 0, 2, again, "another")) == []
    chain.drain()
    chain.migrate("--give-up", "--height", before)
    chain.start()

    assert submit(chain, 0, 2, again, "another")["error"]["code"] == "on_hold"
    chain.reopen(10)
    assert submit(chain, 0, 2, again, "another")["error"]["code"] == "repeat_not_allowed"
    assert failed(submit(chain, 0, 2, again, "another", repeats=True)) == []
    assert failed(submit(chain, 0, 11, [pay(5, 2, BALANCE)], "new")) == []
    assert submit(chain, 0, 1, first, "new", repeats=True)["error"]["code"] == "before_restart"
    for journal in "journal", "journal", "new":
        assert failed(submit(chain, 0, 1, first, journal, repeats=True)) == [2]
    assert [balance(chain, 1), balance(chain, 3)] == [BALANCE + 5, 2 * BALANCE + 9]
    paid = chain.run("paid", "--id", 1, "--cycle", "cycle", *READER, "--journal", "new")
    assert paid["before_restart"]
    assert "unpaid" not in paid
    last = chain.run("verify", "saved/0-1048576.json")["height"]
    chain.run("audit", "--validator", ARCHIVE, *READER, "--to-height", last)
    chain.run("index", *READER, "--until", f"height:{last}")
    assert chain.run("books", "verify", 0, *READER)["differences"] == []


def test_read_keys_end_even_if_no_disk_was_lost(chain: Consortium) -> None:
    chain.run("delegate", "reader.key", *READER)
    chain.drain()
    assert chain.migrate("--give-up")["restarts"]
    chain.start()
    assert chain.refusal("account", 1, "--key", "reader.key") == "bad_credential"


def gateway(chain: Consortium, venue: int) -> Callable[..., Any]:
    """Starts one, and gives a function that asks it."""
    port = chain.first_port + 20
    who = ["--key", f"w{venue}/venue.key", "--journal", f"w{venue}/journal"]
    command = [chain.today, "gateway", *who, "--listen", f"127.0.0.1:{port}"]
    chain.children.append(subprocess.Popen(command, cwd=chain.home))

    def ask(method: str, path: str, body: object = None) -> Any:
        with suppress(OSError), closing(http.client.HTTPConnection("127.0.0.1", port)) as connection:
            token = (chain.home / f"w{venue}/journal.token").read_text().strip()
            text = "" if body is None else json.dumps(body)
            connection.request(method, path, text, {"Authorization": f"Bearer {token}"})
            response = connection.getresponse()
            return response.status, json.load(response)

    return ask


def mandate(account: int, allow: bool) -> dict[str, Any]:
    return {"mandate": {"account": account, "venue": 1, "allow": allow}}


def test_a_revocation_that_no_disk_remembers_lets_nobody_debit(chain: Consortium) -> None:
    submit(chain, 0, 1, [mandate(4, True), mandate(5, True)])
    chain.drain()
    for v in EVERYONE:
        shutil.copytree(chain.home / f"v{v}/data", chain.home / f"backup{v}")
    chain.start()
    assert failed(submit(chain, 0, 2, [mandate(4, False)])) == []
    chain.kill()
    for v in EVERYONE:
        shutil.rmtree(chain.home / f"v{v}/data")
        shutil.move(chain.home / f"backup{v}", chain.home / f"v{v}/data")
    chain.migrate("--give-up")
    chain.start()

    chain.reopen(1, venue=1)
    debits = [pay(4, ACCOUNTS, 100), pay(5, ACCOUNTS, 100)]
    waiting = submit(chain, 1, 2, debits, wait_s=3)["error"]
    assert waiting["code"] == "unanswered"
    assert "on hold after a restart: 0." in waiting["message"]
    shown = chain.run("reopen", "--show", *READER, "--journal", "w0/journal")
    assert (shown["on_hold"], shown["highest_id"]) == (True, "2")
    assert [(it["first"], it["last"]) for it in shown["accounts"] if it["mandates"]] == [(4, 5)]
    assert shown["undone"] == [{"id": "2", "line": mandate(4, False)}]

    ask = gateway(chain, 0)
    assert until("it answers", lambda: ask("GET", "/rights"))[1]["undone"] == shown["undone"]
    for path, status, code in ("/cycles/3", 409, "on_hold"), ("/reopenings/2", 400, "bad_id"):
        answer = ask("PUT", path, mandate(4, False))
        assert (answer[0], answer[1]["error"]["code"]) == (status, code)
    assert ask("PUT", "/reopenings/10?overrule=all", mandate(4, False))[0] == 400
    assert ask("PUT", "/reopenings/10?overrule=2,3", mandate(4, False))[1]["reopened_at"] == "10"
    assert failed(submit(chain, 1, 2, debits)) == [1]
    assert [balance(chain, 4), balance(chain, 5)] == [BALANCE, BALANCE - 100]
    chain.run("audit", "--validator", ARCHIVE, *READER)


def restart(chain: Consortium, *flags: object) -> Any:
    """What venue 0 is shown after it."""
    chain.drain()
    chain.migrate("--give-up", *flags)
    chain.start()
    return chain.run("reopen", "--show", *READER, "--journal", "w0/journal")


def test_lost_grants_and_sweeps_are_listed_until_a_reopening_is_kept(chain: Consortium) -> None:
    base = submit(chain, 0, 1, [pay(0, 1, 1)])["batches"][0]["height"]
    lines = [mandate(4, True), {"sweep": {"from": 5, "to": 6, "keep": BALANCE - 60}}]
    assert failed(submit(chain, 0, 2, lines)) == []
    shown = restart(chain, "--height", base)
    assert shown["undone"] == [{"id": "2", "line": lines[0]}]
    assert [(it["id"], it["amount"]) for it in shown["swept"]] == [("2", "60")]

    who = [*READER, "--journal", "w0/journal"]
    chain.run("reopen", "--id", 10, *who)
    assert failed(submit(chain, 0, 2, lines, repeats=True)) == [1, 2]
    assert chain.run("reopen", "--show", *who)["swept"] == shown["swept"]
    assert failed(submit(chain, 0, 11, [mandate(4, True), mandate(4, False)])) == []
    shown = restart(chain)
    assert shown["undone"] == shown["swept"] == []


def test_a_keeper_that_reopens_late_does_not_get_its_collateral_back(chain: Consortium) -> None:
    end_s = time.time() + 60
    pledge = {"pledged": {"venue": 1, "until": int(end_s * 1000)}}
    assert failed(submit(chain, 0, 1, [{"restrict": {"account": 4, "to": pledge}}])) == []
    chain.kill()
    chain.migrate("--give-up")
    chain.start()
    chain.reopen(1, venue=1)
    assert time.time() < end_s - 10, "the restart took too long for this test"
    time.sleep(end_s + 1 - time.time())
    read = chain.run("account", 4, *READER)
    assert read["on_hold"]
    assert "pledge_lapsed" not in read

    chain.reopen(2)
    assert failed(submit(chain, 0, 3, [pay(4, 5, BALANCE)])) == [1]
    assert failed(submit(chain, 1, 2, [pay(4, ACCOUNTS, BALANCE)])) == []


def test_a_lost_seizure_is_disputed_and_the_gateway_repeats_it_only_when_allowed(chain: Consortium) -> None:
    end_s = time.time() + 20
    pledge = {"venue": 1, "until": int(end_s * 1000)}
    made = submit(chain, 0, 1, [{"restrict": {"account": 4, "to": {"pledged": pledge}}}])
    seizure = pay(4, ACCOUNTS, BALANCE)
    assert failed(made) == failed(submit(chain, 1, 1, [seizure])) == []
    chain.drain()
    chain.migrate("--give-up", "--height", made["batches"][0]["height"])
    time.sleep(max(0, end_s + 1 - time.time()))
    chain.start()
    chain.reopen(10)
    chain.reopen(10, venue=1)
    assert chain.run("account", 4, *READER)["account"]["restriction"]["pledged"]["disputed"]
    assert failed(submit(chain, 0, 11, [pay(4, 5, 1)])) == failed(submit(chain, 1, 11, [seizure])) == [1]
    chain.run("export-accounts", "accounts.csv", "--validator", ARCHIVE, *READER)
    assert f"disputed 1 {pledge['until']}" in (chain.home / "accounts.csv").read_text()

    conceded = {"pledged": {"venue": 1, "until": 2**53 - 1}}
    assert failed(submit(chain, 0, 12, [{"restrict": {"account": 4, "to": conceded}}])) == []
    ask = gateway(chain, 1)
    status, refusal = until("it answers", lambda: ask("PUT", "/cycles/1", seizure))
    assert (status, refusal["error"]["code"]) == (409, "repeat_not_allowed")
    assert ask("PUT", "/repeats/1") == (200, {"id": "1"})
    assert balance(chain, 4) == BALANCE
    assert failed(ask("PUT", "/cycles/1", seizure)[1]) == []
    assert balance(chain, 4) == 0
