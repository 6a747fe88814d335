"""Books and cursors that either earlier release wrote go on, and equal rebuilt ones."""

import sqlite3
import subprocess
from contextlib import closing

from consortium import Consortium, release
from test_venues import INDEX, READER, TABLES, rows

SECOND_RELEASE = release(10)
STATEMENT = ["statement", 0, *READER, "--cursor", "cursor"]


def assert_equal_to_rebuilt(chain: Consortium, trades: str) -> None:
    last = chain.run(*INDEX, "--until", "now")["height"]
    chain.run(*INDEX, "--books", "again.db", "--until", f"height:{last}")
    for table in TABLES:
        ours = trades if table == "trades" else table
        assert rows(chain, "books.db", ours) == rows(chain, "again.db", table), table
    assert rows(chain, "books.db", trades)


def test_the_second_releases_books_and_cursor_go_on(programs: Consortium) -> None:
    chain = programs
    chain.program = SECOND_RELEASE
    chain.found()
    chain.start()
    chain.run(*chain.submission(0, 3), "--net")
    chain.run(*INDEX, "--until", "now")
    assert chain.spawn(*STATEMENT).communicate()[0].count(b"cycle-0") == 6
    answer = chain.run("books", "statement", 0)
    chain.pay(1)

    chain.program = chain.today
    numbered = [line | {"id": "0", "cycle_line": n} for n, line in enumerate(answer["lines"], 1)]
    today = chain.run("books", "statement", 0)
    assert len({line.pop("movement_id") for line in today["lines"]}) == len(numbered)
    assert today == answer | {"lines": numbered}
    printed = chain.spawn(*STATEMENT).communicate()[0]
    assert (printed.count(b"cycle-0"), printed.count(b"cycle-1")) == (0, 2)
    assert_equal_to_rebuilt(chain, "trades")
    for earlier in chain.released, SECOND_RELEASE:
        chain.program = earlier
        assert chain.refusal("books", "statement", 0) == "other_books"


def test_a_camt_statement_keeps_the_id_that_the_second_release_gave_it(programs: Consortium) -> None:
    chain = programs
    chain.program = SECOND_RELEASE
    chain.found()
    chain.start()
    [(height, _)] = chain.pay(0)
    chain.run(*INDEX, "--until", height)

    def message_id() -> str:
        command = [str(chain.program), "books", "statement", "0", "--to", str(height), "--camt053"]
        xml = subprocess.check_output(command, cwd=chain.home, text=True)
        return xml.split("<MsgId>")[1].split("<")[0]

    given = message_id()
    chain.pay(1)
    chain.program = chain.today
    assert message_id() == given
    chain.run(*INDEX, "--until", "now")
    assert message_id() == given


def test_books_that_the_second_release_half_migrated_are_mended(chain: Consortium) -> None:
    [(height, _)] = chain.pay(0)
    chain.run(*INDEX, "--until", height)
    with closing(sqlite3.connect(chain.home / "books.db")) as database:
        database.execute("CREATE TABLE trades AS SELECT 'ours' AS reference")
    today, chain.today = chain.today, SECOND_RELEASE
    chain.upgrade()
    chain.run(*chain.submission(1, 4), "--net")
    assert chain.refusal(*INDEX, "--until", "now") == "database_failed"

    chain.program = today
    assert_equal_to_rebuilt(chain, "tidewater_trades")
    assert rows(chain, "books.db", "trades") == [("ours",)]
