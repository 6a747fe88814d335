# On a private chain, `account` gave no answer in a stall

**State:** partly mended: it fails promptly, and still gives no balance
**Cost:** the promise of an answer with `"current": false` is narrowed to open chains and auditors

## How it showed

An independent check of recorded storms paused two of four validators. `account` and `GET /accounts/N` failed as `unanswered` after 40 s, where an open chain answers after 20 s.

## The cause

It fell back on a read of the last height. A proof from the state shows the neighbouring accounts, so a private chain proves a venue's account only by a question that a new height answers. [The design](../../../docs/design/privacy.md) said so, and the promises did not.

## The fix

It fails as `not_current` at the end of the first wait. No proved answer exists then, and an unproved one would break the promise that everything is verified. `statement --until` now also says every 10 s that it is waiting.

## What is left to try

An independent review showed that "no proved answer exists" is false for the balance. Headers commit to each venue's views, and those are served in a stall. The opening, the books or the last answered question, carried forward by views, would give it with `"current": false`.

A second look wrote no code, and found two obstacles. Views hold changes and no balances, and `account` is given neither an opening nor books, so it has nothing to carry forward. And views do not show what an issuer, a pledgee or an administrator has done to an account's rights, which the same answer states. So it needs a new flag and an answer of another shape, which is what `books balances` is, or validators that keep each account's last answer.

## The test

`test_refreshing_the_epochs_loses_nothing_and_a_stall_is_named` in `check/guards/test_following.py`.
`test_a_venue_reads_its_last_balance_in_a_stall`, in `check/guards/test_open_bugs.py`, is expected to fail.
