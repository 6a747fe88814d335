# A journal that lacks a given-up receipt repeats the whole cycle

**State:** mended
**Cost:** after a restart each venue runs `reopen`, and settles by its books each id that no journal can repeat

## How it showed

It is what [the fix of repeats](../../decisions/195-a-give-up-begins-a-history.md) leaves. One journal sees a line fail, and the venue sends that line again. A `--give-up` discards both, and the first id is repeated with a new journal before the old one. The line is paid twice. After a fork, such a repeat can also pay a number that is now another account's.

## The cause

Only a journal has the lost receipt, and it has none until the id has ended. `renew` has no journal.

A drafter can also [leave `disputes_from` out](../operations/drafter-drops-a-plans-guards.md). One more gap has no fix built, and no test: a give-up of protocol 10 began no history, so a lying validator can replay its lost batches.

## The fix

No fix exists unless the venue tells the client more. In one run the id was paid in the lost height, with a failure, and in another it was never sent. The validators and a new journal have the same bytes in both.

So [the venue now says which ids are old](../../decisions/250-a-restart-holds-every-venue.md), by reopening above them. An old id is signed again only with its lost receipts, and is otherwise `before_restart`. `renew` refuses a batch of an ended history. The upgrade restarts a chain that protocol 10 gave up, which ends its lost batches.

## The test

`a_given_up_failure_is_not_paid_by_a_journal_that_never_saw_it` and `a_disputed_number_is_not_paid_by_a_new_journal`, in `crates/cli/tests/cli/following/repeats.rs`, and the random test in `restarts.rs` beside it.
