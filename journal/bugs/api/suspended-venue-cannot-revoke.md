# A suspended venue could neither withdraw an id nor revoke a read key

**State:** mended
**Cost:** a new field in the venue's leaf; a validator carries 1,024 small batches for a suspended key, and then one in 16 heights

## How it showed
A review of [revocation](read-key-for-good.md) noted it, and a real chain showed it. After `resume` a stolen read key read everything again.
A review of the documents found the same of payments: whoever held a batch that the venue had signed could have it paid at `resume`, before any withdrawal.

## The cause
Both were batches, and nothing that a suspended key signs may commit.

## The fix
They need not commit. [A withdrawal that is dropped bars its ids](../../decisions/200-a-key-can-bar-what-it-cannot-commit.md), for as long as its key lasts.

## The test
`test_a_suspended_venue_revokes_a_read_key`, `test_what_a_suspended_venue_withdraws_is_not_paid_after_resume` and `test_a_suspended_thiefs_withdrawals…`, in `check/guards/test_stolen_keys.py`.
The ledger's model and the Go ledger follow the rule over random histories.
