# On a private chain, a mandate shows the balance of the account's funder

**State:** open
**Cost:** none yet

## How it showed

[An independent test of privacy](../../decisions/116-privacy-between-venues.md) found a funder's exact balance with three batches that moved nothing.

## The cause

A failed `settle` names each short account. Beside an empty account of its own, the mandate's holder learns for each amount whether the funder would have covered it.

## A possible fix

Not tried. A failure could name only the signer's own short accounts. The holder could still find the balance by drawing it, but the keeper would see that.

## The test

`test_a_failed_payment_does_not_give_the_funders_balance`, in `check/guards/test_previews.py`, is expected to fail.
