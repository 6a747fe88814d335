"""What a private chain's commands should answer, and do not yet."""

import sqlite3
from contextlib import closing

import pytest

from test_classes import told
from test_decrees import Private, private
from test_epochs import AUDITOR, OPENING
from test_following import chain

__all__ = ["chain", "private"]

VENUE = ("--key", "w0/venue.key")


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="known issue account-gives-no-answer-in-a-stall"
)
def test_a_venue_reads_its_last_balance_in_a_stall(chain: Private) -> None:
    chain.outcomes(0, [{"settle": [[0, -9], [1, 9]]}])
    chain.kill([2, 3])
    answer = chain.attempt("account", 0, *VENUE)
    if "error" in answer and told(answer) != ("not_current", "retry"):
        pytest.fail(str(answer))
    assert answer.get("current") is False


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="known issue verify-passed-the-wrong-asset")
def test_books_whose_past_was_altered_do_not_verify(chain: Private) -> None:
    chain.outcomes(0, [{"settle": [[0, -amount], [1, amount]]} for amount in (9, 1)])
    opening = ("--accounts", "openings/venue-0.csv")
    if "error" in (indexed := chain.attempt("index", *VENUE, *opening, "--until", "now")):
        pytest.fail(str(indexed))
    with closing(sqlite3.connect(chain.home / "books.db")) as books, books:
        if books.execute("UPDATE entries SET amount = amount * 100 WHERE abs(amount) = 9").rowcount != 2:
            pytest.fail("the payment is not in the books")
    answer = chain.attempt("books", "verify", 0, *VENUE)
    if "error" in answer and answer["error"]["code"] != "books_differ":
        pytest.fail(str(answer))
    assert "error" in answer


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="known issue an-audit-of-files-is-anchored")
def test_an_audit_of_files_does_not_call_their_last_epoch_anchored(chain: Private) -> None:
    chain.outcomes(0, [{"settle": [[0, -9], [1, 9]]}])
    chain.attempt("history", "export", "history", "--until", "now", *AUDITOR)
    chain.kill()
    answer = chain.attempt("audit", "--history", "history", *OPENING)
    if "error" in answer:
        pytest.fail(str(answer))
    assert answer.get("anchored", True) is not True
