# A private chain shows a venue some facts about the others

**State:** mended
**Cost:** A payer is not told which payee refuses credits.

## How it showed

[An independent test of privacy](../../reviews/an-hour-as-a-curious-venue.md) learnt volumes, any account's asset and restriction, pledges, and the references of trades that drew on its funder. The manual lists them all.

## The cause

Each has its own. Headers count transactions, a failure gives its reason whoever keeps the account, and a mandate's holder is shown the account's whole restriction.

## The fix

[A hidden freeze fails a payment last, as `declined`](../../decisions/280-a-failure-says-only-what-its-signers-can-read.md), and a holder reads another's pledge as `debits`. Volumes, assets and what a funder's keeper sees have not changed: the manual lists them as disclosed by design. [A crafted net](../ledger/a-net-shows-a-freeze.md) is a bug of its own.

## The test

`test_a_failed_payment_does_not_show_that_a_hidden_account_is_frozen` and `test_a_mandate_does_not_show_a_pledge_to_another_venue`, in `check/guards/test_privacy.py`.
