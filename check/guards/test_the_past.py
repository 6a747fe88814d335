"""What is verified of a private chain's past: in books, in an export, and by a restore."""

import shutil
import sqlite3
from contextlib import closing
from typing import Any

from test_decrees import Private, private
from test_epochs import AUDITOR, OPENING
from test_following import chain

__all__ = ["chain", "private"]

VENUE = ("--key", "w0/venue.key")
# None changes a last balance. Each names the table in which it must be found.
ALTERATIONS = [
    ("entries", "UPDATE entries SET amount = amount * 100 WHERE abs(amount) = 9"),
    ("entries", "UPDATE entries SET balance = balance + 1 WHERE amount = 9"),
    ("entries", "UPDATE brought_forward SET balance = balance + 1 WHERE period = 0 AND account = 1"),
    ("entries", "UPDATE entries SET line = line + 7"),
    ("entries", "DELETE FROM entries WHERE amount = -9"),
    ("entries", "INSERT INTO entries SELECT 1, 0, position, 7, 0, 0, cause, trade FROM entries LIMIT 1"),
    ("entries", "UPDATE transactions SET reference = 'B' WHERE reference = 'FROM-OTHER'"),
    ("transactions", "UPDATE transactions SET reference = 'B' WHERE reference = 'A'"),
    ("transactions", "UPDATE transactions SET body = replace(body, '9', '8') WHERE reference = 'A'"),
    ("transactions", "UPDATE transactions SET outcome = 'ok' WHERE reference = 'FAILS'"),
    ("transactions", "UPDATE transactions SET venue = 2 WHERE reference = 'FROM-OTHER'"),
    ("transactions", "DELETE FROM transactions WHERE reference = 'FAILS'"),
    ("failed_trades", "DELETE FROM failed_trades WHERE account = -1"),
    ("heights", "UPDATE heights SET timestamp = timestamp - 1 WHERE height = 2"),
]  # fmt: skip


def test_books_whose_past_was_altered_do_not_verify(chain: Private) -> None:
    def pay(source: int, target: int, amount: int, reference: str) -> Any:
        return {"settle": [[source, -amount], [target, amount]], "ref": reference}

    chain.outcomes(0, [pay(0, 1, 9, "A"), pay(0, 1, 10**12, "FAILS")])
    chain.outcomes(1, [pay(100, 0, 3, "FROM-OTHER")])
    chain.outcomes(0, [pay(0, 1, 1, "LAST")])
    index = ("index", "--until", "now", "--period-rows", 8)
    chain.run(*index, *VENUE, "--accounts", "openings/venue-0.csv")
    chain.run(*index, *AUDITOR, *OPENING, "--books", "whole.db")
    chain.run("history", "export", "history", "--until", "now", *AUDITOR)
    for books in ("books.db", "whole.db"):
        for source in ((), ("--history", "history")):
            report = chain.run("books", "verify", 0, *VENUE, "--books", books, *source)
            assert (report["from_height"], report["row_differences"]) == (1, [])

    for table, sql in ALTERATIONS:
        with closing(sqlite3.connect(chain.home / "books.db")) as books:
            books.execute("VACUUM INTO ?", [str(chain.home / "altered.db")])
        with closing(sqlite3.connect(chain.home / "altered.db")) as altered, altered:
            assert altered.execute(sql).rowcount, sql
        answer = chain.attempt("books", "verify", 0, *VENUE, "--books", "altered.db")
        if answer["error"]["code"] != "books_damaged":
            assert table in [it["table"] for it in answer["row_differences"]], sql
        for file in chain.home.glob("altered.db*"):
            file.unlink()


def test_an_audit_of_files_does_not_call_their_last_epoch_anchored(chain: Private) -> None:
    chain.outcomes(0, [{"settle": [[0, -9], [1, 9]]}])
    chain.run("history", "export", "history", "--until", "now", *AUDITOR)

    # The others answer a validator's own key, and a stranger could not have asked them.
    chain.kill([0])
    shutil.rmtree(chain.home / "v0/data")
    assert chain.run("history", "restore", "history", "--config", "v0/config.toml")["confirmed_by"] > 0

    chain.kill()
    assert chain.run("audit", "--history", "history", *OPENING)["anchored"] is None
