# On a private chain, a mandate shows the balance of the account's funder

**State:** mended
**Cost:** A holder is not told which mandated account's funder fell short.

## How it showed

[An independent test of privacy](../../decisions/116-privacy-between-venues.md) found a funder's exact balance with three batches that moved nothing.

## The cause

A failed `settle` names each short account. Beside an empty account of its own, the mandate's holder learns for each amount whether the funder would have covered it.

## The fix

[What the signers can read fails first, and the rest is `declined`](../../decisions/280-a-failure-says-only-what-its-signers-can-read.md). The holder can still find the balance by drawing it, which the keeper sees. [A crafted net](a-net-shows-a-freeze.md) is a bug of its own.

## The test

`test_a_failed_payment_does_not_give_the_funders_balance` in `check/guards/test_privacy.py`, and `a_transaction_that_is_sure_to_move_nothing_shows_neither_a_funder_nor_a_freeze` in the ledger's tests.
