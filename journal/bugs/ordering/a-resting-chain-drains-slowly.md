# On the next core, a dropped batch kept an idle chain from draining

**State:** mended
**Cost:** after a start or a dropped batch, the chain stays awake for 40 rounds, or about three times as many with coded parcels

## How it showed
In [a check](../../reviews/the-check-at-97e22ac3.md), `migrate` said `not_drained` for about 50 s after one batch of a suspended venue. The steps allow ten.

## The cause
A dropped batch could commit another time, so a folder that has it is not drained until its parcel's round is collected. That takes 32 rounds, and an idle round takes 2 s.

## The fix
A validator keeps the chain awake for that long after a height that drops a batch, and after a start, when its log may hold one. Staying awake after every parcel would be simpler, but one payment in 3 s would then prevent all rest.
A parcel that was never ordered still takes the slow way, until the restart that `not_drained` asks for. Coded stripes stay in the log for longer, so by arithmetic rounds of over 80 ms still need more than ten seconds.

## The test
`signing::ten_idle_seconds_drain_a_chain_that_has_dropped_a_batch`, in the hand-over crate.
