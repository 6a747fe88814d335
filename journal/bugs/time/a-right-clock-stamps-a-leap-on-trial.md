# A validator with a right clock stamped a leap that was on trial

**State:** mended
**Cost:** none

## How it showed
An independent check of [the fix for slow clocks](a-slow-clock-stops-a-running-chain.md). Two clocks of four were a year fast for 2 s, and a third validator, whose clock was right, started meanwhile.
With a liar's help the chain's time went a year ahead, and stayed there. Without that fix it did not.

## The cause
After a start the agreed time follows a quorum at once. A right clock never stamped it, until clocks that are behind gave way to it. That stamp and the liar's were a median.

## The fix
A clock that gives way stamps at most 2 s past the last height's time, carried on by the monotonic clock. So it follows the chain, and cannot lead it.

## The test
`a_liar_and_a_short_leap_do_not_move_the_time_through_a_right_clock_that_starts`, in `crates/validator/tests/validator/clocks.rs`.
