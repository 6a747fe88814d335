"""What a private chain's commands should answer, and do not yet."""

import pytest

from harbour import LEDGER, Harbour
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


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="known issue notes-are-lost-with-the-data-volume"
)
def test_setup_leaves_no_notes_on_the_datas_disk_unasked(empty: Harbour) -> None:
    chain_id = empty.assemble(LEDGER)
    assert "needs_second_disk" not in empty.attempt(
        "setup", "v0", "--genesis", "genesis.toml", "--chain-id", chain_id
    )
