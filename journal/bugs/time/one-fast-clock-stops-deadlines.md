# One fast clock beside one dead validator of four keeps out every batch with a deadline

**State:** partly mended
**Cost:** protocol 11. Such a batch waits until its parcel is 16 rounds old

## How it showed
An independent test of the fix for [slow clocks](late-slow-clocks.md) stopped one validator of four, and restarted another whose clock was 5 s fast. A cycle with 25 s to its cut-off then failed as `too_late`. Plain payments went on, and protocol 10 pays it.

## The cause
That fix. A deadline needs three timely acknowledgements of four, and the fast validator has heard no majority that could correct it.

## The fix
One thing tells this run from that of two slow clocks: the batch may be in time even by the fast clock. [Confirmations](../../decisions/174-confirmations.md) then get it ordered.

## What is left
A batch whose deadline lies between the two readings. Discounting an error that was known beforehand was built, and [paid late](slow-link-passes-for-a-fast-clock.md).

Suppose that all three machines are suspended for a minute, and that only one has its clock corrected. It sees its clock step forward, and the others see the same over unbroken links. That is the same run, message for message, as one clock that goes a minute fast. A draft of 10 s is late in the first and good in the second.
Only the second is within the promises, so this is a choice: a delay is preferred to a late payment.

## The test
In `crates/validator/tests/validator/clocks.rs`, `…stops_no_draft_that_is_good_by_every_clock` failed before. `one_fast_clock_beside_f_dead_stops_no_draft` and `a_clock_that_a_majority_has_seen_to_be_fast…` are expected to fail.
