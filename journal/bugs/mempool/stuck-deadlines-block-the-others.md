# One venue's stuck cycle kept out every other deadline

**State:** mended
**Cost:** a batch with under 4 s left travels in a parcel apart from other batches with deadlines

## How it showed
An independent test of the core stopped one validator of four, and set another's clock two minutes ahead. A cycle that was valid for 100 s was [kept out](../time/one-fast-clock-stops-deadlines.md). Another venue's payment, valid for an hour, then had no answer in 20 s. A later test showed the same of the decree that would have suspended the first venue.

## The cause
[An earlier fix](stuck-deadline-throttles-everyone.md) gave all batches with deadlines one part of a carrier's window, and the stuck ones filled it. A good batch that did get in shared their parcel, which nobody could confirm.

## The fix
A carrier sorts its batches into three kinds: those with no deadline, those that are in time by a majority's clocks, and the rest. Each kind has its own parcels, turn and part of the window.

## The test
`batches_that_a_fast_clock_keeps_out_hold_up_none_that_is_in_time_by_every_clock`, in `crates/validator/tests/validator/clocks.rs`, failed before.
