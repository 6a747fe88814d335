# A journal that lacks a given-up receipt repeats the whole cycle

**State:** open
**Cost:** none

## How it showed

It is what [the fix of repeats](../../decisions/195-a-give-up-begins-a-history.md) leaves. One journal sees a line fail, and the venue sends that line again. A `--give-up` discards both, and the first id is repeated with a new journal before the old one. The line is paid twice. After a fork, such a repeat can also pay a number that is now another account's.

## The cause

Only a journal has the lost receipt, and it has none until the id has ended. `renew` has no journal.

A drafter can also [leave `disputes_from` out](../operations/drafter-drops-a-plans-guards.md). One more gap has no fix built, and no test: a give-up of protocol 10 began no history, so a lying validator can replay its lost batches.

## What is left

Where no validator's disk has the lost height, no fix exists unless the venue tells the client more. The same goes for a number that a fork gave out twice: the repeat has the very bytes of a new payment to the kept account.

1. In one run the id was paid in that height, with a failure. In another it was never sent.
2. The validators and the new journal have the same bytes in both, and are given the same cycle.
3. In the second run every line must be tried. So it is in the first.

Where a report does have that height, as after `--height` or a fork, the plan could carry its failures and the ledger enforce them. That was weighed, and not built: a report has only its last 256 heights, and every saved receipt would carry the list.

## The test

`a_given_up_failure_is_not_paid_by_a_journal_that_never_saw_it` and `a_disputed_number_is_not_paid_by_a_new_journal`, in `crates/cli/tests/following/repeats.rs`, are expected to fail.
