# After a fork, `draft --height` took the side that was not chosen

**State:** mended
**Cost:** none

## How it showed

An independent test of the operator's tools listed the chosen side first, with a height 280 below its last. The plan had the other side's header, and undid the chosen payments.

## The cause

A report that lacked the height was passed over, and the next that had any header there gave the base.

## The fix

The first report names the side. If it has passed the height and does not carry it, the draft is refused. No report that contradicts it gives the base.

## The test

`a_chosen_height_is_never_taken_from_the_side_that_was_not_listed_first` in `crates/hand-over/tests/hand_over/forks.rs`.
