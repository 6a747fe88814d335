# A leftover report made `sign` refuse an honest plan

**State:** mended
**Cost:** none

## How it showed

An independent test of the fixes to signing left an earlier attempt's report beside the new ones. Every plan then failed as `bad_report`.

## The cause

[The new check](lying-drafter-outvotes-the-holder.md) demanded a state as low as that of every report at hand.

## The fix

That demand passes over a report which another of the same validator shows to be outdated. Its payments still count.

## The test

`the_reports_of_an_earlier_attempt_stop_no_honest_plan` in `crates/hand-over/tests/hand_over/reaching.rs`.
