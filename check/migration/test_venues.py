"""What the first release's venues and auditors stored goes on, with the same command lines."""

import http.client
import json
import shutil
import sqlite3
import subprocess
from contextlib import closing, suppress
from typing import Any

import pytest

from consortium import ARCHIVE, BALANCE, Consortium, release, until

READER = ["--key", "w0/venue.key"]
INDEX, EXPORT = ["index", *READER], ["history", "export", "log", *READER]
TABLES = ("books", "accounts", "heights", "transactions", "entries", "trades", "hand_overs")


def rows(chain: Consortium, books: str, table: str) -> list[Any]:
    with closing(sqlite3.connect(chain.home / books)) as database:
        return database.execute(f"SELECT * FROM {table}").fetchall()


def placement(report: Any) -> list[Any]:
    return [report[key] for key in ("epoch", "epoch_ended", "anchored")]


def test_receipts_books_exports_and_cursors_go_on(chain: Consortium) -> None:
    (chain.home / "short").write_text(json.dumps({"settle": [[5, -BALANCE - 1], [6, BALANCE + 1]]}))
    overdraw = ["submit", "short", *READER, "--journal", "journal", "--id"]
    statement = ["statement", 0, *READER, "--cursor", "cursor"]
    old = chain.run(*chain.submission(0, 3), "--receipts", "old")["batches"]
    chain.attempt(*overdraw, 10)
    assert chain.spawn(*statement).communicate()[0].count(b"cycle-0") == 6
    # These two run until the validators stop, and so may hold heights that no folder has.
    followers = [chain.spawn(*INDEX), chain.spawn(*EXPORT, "--file-seconds", 1)]
    until("a folder is pruned", lambda: chain.status(1)["oldest_height"] > old[0]["height"])
    until("history is exported", lambda: any(chain.home.glob("log/*/*.zst")))
    chain.drain()
    for follower in followers:
        follower.terminate()
        assert follower.wait() == 0
    plan = chain.migrate()
    chain.start()

    # The journal knows of no hand-over yet, and protocol 9 has no nets.
    chain.run(*chain.submission(1, 4), "--net", "--receipts", "new")
    chain.attempt(*overdraw, 11)
    for journal in ("journal", "empty-journal"):
        assert chain.run(*chain.submission(0, 3, journal), "--receipts", "new")["batches"] == old
    assert int(chain.run("account", 2, *READER)["account"]["balance"]) == BALANCE + 4
    printed = chain.spawn(*statement).communicate()[0]
    assert (printed.count(b"cycle-0"), printed.count(b"cycle-1")) == (0, 8)
    epochs = chain.run("epochs", *READER)
    assert (epochs["epoch"], epochs["digest"], epochs["current"]) == (1, plan["digest"], True)

    last = chain.run(*INDEX, "--until", "now")["height"]
    assert chain.run("books", "verify", 0, *READER)["differences"] == []
    chain.run(*EXPORT, "--until", f"height:{last}")
    audit = chain.run("audit", "--validator", ARCHIVE, *READER, "--to-height", last)
    assert (audit["from_height"], audit["transactions"], audit["epoch"]) == (1, 6, 1)
    chain.run("export-accounts", "accounts-now.csv", "--validator", 1, *READER)

    chain.kill()
    assert chain.run("audit", "--history", "log") == audit | {"anchored": None}
    chain.run(*INDEX, "--books", "again.db", "--history", "log", "--until", f"height:{last}")
    for table in TABLES:
        assert rows(chain, "books.db", table) == rows(chain, "again.db", table) != [], table
    assert placement(chain.run("verify", "old/0-0.json")) == [0, False, None]
    assert placement(chain.run("verify", "new/0-0.json")) == [0, True, None]
    assert placement(chain.run("verify", f"new/0-{1 << 20}.json")) == [1, False, None]
    assert chain.run(*chain.submission(1, 4), "--net")["run"] == "repeated"


def test_an_open_draft_is_read_and_drafted_again_and_paid_once(chain: Consortium) -> None:
    (chain.home / "trade").write_text('{"settle": [[1000, -7], [1, 7]]}')
    drafter = ["--key", "w0/venue.key", "--journal", "journal", "--id", 5]
    cosigner = ["--key", "w1/venue.key", "--journal", "theirs", "--id", 9, "--max-valid-for", 900]

    def draft_and_sign(name: str, *flags: str) -> Any:
        life = ["--valid-for", 600]
        chain.run("cosign", "draft", "trade", "--cosigner", "1:9", "--out", name, *life, *drafter)
        digest = chain.run("cosign", "review", name, "--venue", 1)["digest"]
        chain.run("cosign", "sign", name, "--agree", digest, "--out", name, *cosigner, *flags)
        return digest

    digest = draft_and_sign("old-draft")
    chain.upgrade()
    assert chain.run("cosign", "review", "old-draft", "--venue", 1)["digest"] == digest
    assert chain.run("cosign", "review", "old-draft", "--venue", 1)["protocol_9"]
    standby = [word if word != "theirs" else "standby" for word in cosigner]
    late = chain.attempt("cosign", "sign", "old-draft", "--agree", digest, "--out", "late", *standby)
    assert "must be drafted again" in late["error"]["message"]
    assert "expired" in json.dumps(chain.attempt("cosign", "settle", "old-draft", *drafter))
    assert chain.paid(0) == 0

    assert draft_and_sign("new-draft", "--allow-renewal") != digest
    for _ in range(2):
        chain.run("cosign", "settle", "new-draft", *drafter, "--receipts", "new")
    height = chain.run("verify", f"new/0-{5 << 20}.json", "--draft", "new-draft")["height"]
    assert chain.paid(0, min_height=height) == 7


def test_a_gateway_that_starts_in_the_outage_learns_what_was_given_up(chain: Consortium) -> None:
    chain.await_rounds(40)
    chain.kill([ARCHIVE])
    chain.pay(0)
    chain.kill()
    for v in (1, 2, 3):
        shutil.rmtree(chain.home / f"v{v}/data")
    chain.migrate("--give-up")
    port = chain.first_port + 20
    gateway = [chain.today, "gateway", *READER, "--journal", "journal", "--listen", f"127.0.0.1:{port}"]
    chain.children.append(subprocess.Popen(gateway, cwd=chain.home))

    def unfinished() -> Any:
        with suppress(OSError), closing(http.client.HTTPConnection("127.0.0.1", port)) as connection:
            token = (chain.home / "journal.token").read_text().strip()
            connection.request("GET", "/cycles", headers={"Authorization": f"Bearer {token}"})
            return json.load(connection.getresponse())

    assert until("it answers", unfinished) == {"unfinished": []}
    chain.start()
    chain.await_rounds(100)  # It has dialled again by then.
    assert unfinished() == {"unfinished": ["0"]}


def test_a_gateway_refuses_an_ambiguous_height_and_marks_reads_without_a_quorum(chain: Consortium) -> None:
    chain.pay(0)
    chain.kill()
    chain.migrate("--give-up")
    chain.start()
    port = chain.first_port + 20
    gateway = [chain.today, "gateway", *READER, "--journal", "journal", "--listen", f"127.0.0.1:{port}"]
    chain.children.append(subprocess.Popen(gateway, cwd=chain.home))

    def get(path: str) -> Any:
        with suppress(OSError), closing(http.client.HTTPConnection("127.0.0.1", port)) as connection:
            token = (chain.home / "journal.token").read_text().strip()
            connection.request("GET", path, headers={"Authorization": f"Bearer {token}"})
            return json.load(connection.getresponse())

    assert until("it answers", lambda: get("/events?after=1"))["error"]["code"] == "bad_cursor"
    assert get("/events?after=0-1")["error"]["code"] == "given_up"
    reads = ["/events?after=0", "/events?after=1-1", "/accounts/1"]
    assert not any({"error", "anchored"} & set(get(path)) for path in reads)
    chain.kill([2, 3])
    until("its lease ends", lambda: get(reads[0]).get("anchored") is False)
    assert all(get(path)["anchored"] is False for path in reads)


@pytest.mark.parametrize("protocol", [9, 10, 11])
def test_todays_commands_say_that_a_chain_is_not_migrated_yet(programs: Consortium, protocol: int) -> None:
    chain = programs
    chain.program = release(protocol)
    chain.found()
    chain.start()
    chain.program = chain.today
    if protocol == 9:  # Its validators cannot see this program's key.
        assert chain.refusal("account", 0, *READER) == "migration_needed"
    assert chain.refusal("withdraw", *READER, "--journal", "j", "--id", 1) == "migration_needed"
    assert chain.refusal(*chain.submission(0, 1)) == "migration_needed"
    chain.drain()
    chain.migrate()

    # A payment that begins while the validators are stopped waits for them.
    venue = chain.spawn(*chain.submission(1, 1))
    chain.start()
    [batch] = json.loads(venue.communicate()[0])["batches"]
    assert (int(batch["first_position"]), chain.paid(0, min_height=batch["height"])) == (0, 0)
