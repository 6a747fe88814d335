# One fast clock beside one dead validator of four keeps out every batch with a deadline

**State:** open
**Cost:** none yet

## How it showed
An independent test of the fix for [slow clocks](late-slow-clocks.md) stopped one validator of four, and restarted another whose clock was 5 s fast. A cycle with 25 s to its cut-off then failed as `too_late`. Plain payments went on, and protocol 10 pays it.

## The cause
That fix. A deadline needs three timely acknowledgements of four, and the fast validator has heard no majority that could correct it.

## What is left
All of it. The run cannot be told from two slow clocks beside a right one, where paying is a wrong answer that was seen on real processes.
Two timely acknowledgements would mend this and bring that back. Two slow clocks of four are beyond what was promised, and this case is within it, so this is a choice and not a necessity: a delay is preferred to a late payment.

## The test
`one_fast_clock_beside_f_dead_stops_no_draft`, in `crates/validator/tests/validator/clocks.rs`, is expected to fail.
