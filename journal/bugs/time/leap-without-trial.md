# A short leap of the clocks could escape its trial

**State:** mended
**Cost:** availability: after a quorum's clocks leap by less than 34 s, the chain waits up to 4 s longer

## How it showed
A quorum's leap that is undone within 30 s should do no harm. With one liar of four, it did in two ways.

1. Two clocks leapt a year for 10 s. The liar named a time 3 s later at each step, and honest vertices were stamped 50 minutes ahead.
2. One clock had been a year fast since its start, and another joined it for 2 s. A vertex was stamped a year ahead, which with the liar's is the median.

## The cause
Both are holes in [A7's fix](A7-clock-jump.md). A leap of up to 4 s had no trial, however often it came. And a validator held no trials until its own clock had once been right.

## The fix
Every leap lasts as long as it is large, or 30 s. Only the part that the chain's time has reached is free, and taking it starts the trial again.
A validator also holds trials once it has asked its peers for 4 s and rounds go on.

## The test
`a_liar_cannot_pass_off_a_leap_as_many_small_ones` and `a_clock_that_was_always_wrong_also_puts_a_leap_on_trial`, in `crates/validator/tests/validator/clocks.rs`.

## What is left
A leap that lasts for 10 s can still put the time 10 s ahead. That stays open under [A7](A7-clock-jump.md#what-is-left).
