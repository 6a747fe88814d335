# A cycle that the clocks kept out slowed every other venue a hundredfold

**State:** mended
**Cost:** none was seen

## How it showed
An independent test of the core held up a cycle with a cut-off, by [one dead validator and one fast clock](../time/one-fast-clock-stops-deadlines.md). Another venue's 100,000 plain payments had taken 0.7 s, and now under half were paid in 45 s.

## The cause
Each lapse halved the carrier's window, though everyone had the parcel. The same batches then filled what was left.

## The fix
Such a lapse narrows only the part of the window that parcels with deadlines may fill.

## The test
`batches_that_a_fast_clock_keeps_out_do_not_slow_the_others`, in `crates/validator/tests/validator/clocks.rs`.
