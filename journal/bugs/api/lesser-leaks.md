# A private chain shows a venue some facts about the others

**State:** open
**Cost:** none yet

## How it showed

[An independent test of privacy](../../reviews/an-hour-as-a-curious-venue.md) learnt volumes, any account's asset and restriction, pledges, and the references of trades that drew on its funder. The manual lists them all.

## The cause

Each has its own. Headers count transactions, a failure gives its reason whoever keeps the account, and a mandate's holder is shown the account's whole restriction.

## A possible fix

None was tried. Each needs a change to outcomes, views or headers.

## The test

Two of the leaks have tests in `check/guards/test_previews.py`, which are expected to fail: `test_a_failed_payment_does_not_show_that_a_hidden_account_is_frozen` and `test_a_mandate_does_not_show_a_pledge_to_another_venue`.
