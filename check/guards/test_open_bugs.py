"""What a private chain's commands should answer, and do not yet."""

import pytest

from test_classes import told
from test_decrees import Private, private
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
