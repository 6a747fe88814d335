# Some withdrawals left no trace in the journal, so a `--give-up` reopened their ids

**State:** mended
**Cost:** once such a withdrawal has been sent, a repeat with that journal withdraws the id, even if the withdrawal timed out

## How it showed

An independent test of the clients withdrew a half-paid id whose first receipt was pruned, and sent the rest under a new id. After a `--give-up`, both ids paid those lines. An earlier test read the same of a `withdraw --through` that is killed just after its commit.

## The cause

A range was recorded only after it had committed, and one id only with all of its receipts.

## The fix

A range, or an id that is partly used, is recorded as closed before its withdrawal is sent.

## The test

`a_range_stays_withdrawn_though_its_call_was_killed_after_the_commit` and `a_half_paid_id_stays_withdrawn_though_its_receipts_were_pruned`, in `crates/cli/tests/following`.
