# A liar's landmarks had an archive keep a fork's lost side

**State:** mended
**Cost:** With fewer than `f + 1` reports of the kept side that reach back to the fork, an archive of the lost side needs a running peer or `--shared-to`, and a pruning validator drops that epoch's heights.

## How it showed

An independent test of the operator's tools noted that a plan's digest does not cover its landmarks. With the lost side's in their place, an archive kept heights of that side as the chain's.

## The cause

A certificate does not say which side its header is of.

## The fix

`apply` uses a landmark only if `f + 1` reporters of the kept side have signed it. The plan's state needs no such rule, since it is checked against a header that leads to the base.

## The test

`a_liars_landmarks_have_no_archive_keep_the_lost_side` in `crates/hand-over/tests/hand_over/forks.rs`.
