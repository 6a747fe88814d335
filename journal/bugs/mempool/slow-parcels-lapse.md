# No batch is ordered if every parcel takes seconds longer than a vertex

**State:** mended
**Cost:** after five lapses in a row, every second try of a carrier names a far round, and is wasted if the cause was another

## How it showed
In memory, with seven honest validators and rounds of 100 ms. Every parcel is delayed, and nothing else. One plain batch is submitted.

| The delay | The batch is ordered |
| --- | --- |
| 2 s | in 2.4 s |
| 3 s | in 15 s |
| 3.3 s to 8 s | **not in 120 s** |

The heights go on, empty. That breaks [the promise](../../../docs/promises.md) that a batch is ordered. Nothing is paid, and no answer is false.
It was not seen on a real network. By reading it takes one whose parcels are that much slower than its vertices, such as a full uplink.

## The cause
A parcel's life is counted in rounds, and no round waits for a parcel. So each copy lapses before it arrives. After a lapse its carrier names a later round, but by at most 8.
[A far validator's acknowledgement](../time/far-validator-keeps-drafts-out.md) is late for the same reason.

## The fix
A lapse can mean too late or too early, and the trial below only ever moved one way. A carrier now tries the leads 32, 56, 80 and so on, by turns with 8, and keeps one that works.
The search starts again after 8 steps, then 16, up to 64, which covers delays of about 1,500 rounds. A parcel that was widely acknowledged in time starts no search, so neither overload nor a deadline sets one off.
Only the carrier's own choice of round changes. That [was not enough](lapsed-copies-fill-the-link.md) on a real link, and the leads now double. The search has no end either: it once stopped at 4,096 rounds, which `a_carrier_whose_parcels_all_lapse_tries_ever_longer_leads` showed.

## What was tried before
Slower rounds get past it: with `min_round_ms = 200` at every validator, a parcel of 4.2 s is ordered. By reading so does a larger `collection_depth`, which is fixed at genesis.

| Option | What stands in its way |
| --- | --- |
| Name a round up to 64 ahead | Tried. The batch took 41 s at 4.2 s, and 92 s at 6 s. But when that second network became quick again, peers dropped the carrier's parcels as too far ahead, and its next batch was not ordered in 120 s. |
| Slow the rounds after a lapse | A validator follows `f + 1` that are ahead, so one carrier slows nobody. If the others slowed for a parcel that came late, liars could send such parcels at will. |
| Acknowledge the next copy from the lapsed one's bytes | It needs a new message, and memory for lapsed parcels that liars could fill. Not built. |

## The test
`a_batch_is_ordered_although_every_parcel_takes_over_4_s`, in `crates/validator/tests/validator/slow_parcels.rs`, failed before. `a_carrier_follows_a_network_that_gets_slower_and_quicker` changes the delay between 0 and 15 s.
