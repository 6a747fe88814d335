# Validators that start together end good drafts

**State:** open
**Cost:** none

## How it showed
Two fault tests failed with [the fix for a late draft](bug-a-start-forgets-lost-time.md). Clocks are right, and more than `f` validators start within about 16 heights. A checkpoint counts as a start, and `f` liars can supply all but one.
Every open draft then ends, even one that an honest validator takes afterwards. That breaks [the promise](../docs/promises.md#progress) that such a batch is ordered.
On real processes, [the check's run `starts`](../docs/checks.md) saw it when two or four validators of four started again, and not when one did.
Nothing is paid, and no answer is false. The signers withdraw and draft again, or get `expired` in due course.

## The cause
A validator that starts does not know whether the chain's time stood still while it was down, so it reports that it did.

## The fix
None yet. Without those reports a draft of 10 s settled after 100, which is worse.

If every machine has itself started again, no rule can mend both. Their disks and clocks are the same after a stop of a second, and after one of 101 s in which clocks that were 100 s fast were put right.
That does not hold where only the process has started again, since the machine's monotonic clock has run on. Keeping a reading of it on disk, with the id of the boot, would spare those starts. That has not been tried.

## The test
`no_good_trade_is_refused_while_at_most_f_clocks_are_wrong` and `where_clocks_are_right_nobody_can_have_a_parcel_refused`, in `crates/validator/tests/validator/drafts/ended.rs`, are expected to fail.
