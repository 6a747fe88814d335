# A busy validator fetched parcels that it already had

**State:** mended
**Cost:** none seen; the simulator's check for spinning now ends a deep overload sooner

## How it showed
Seven simulated validators [committed less as an overload went on](../mempool/H13-overload-collapses.md). They were offered 120,000 tx/s, with ordering at a hundred times its price.
The rate fell in the first minute or so, and then levelled off. There was no halt. When the load stopped after 100 s, every cycle had its answer about 200 s later.

## The cause
A step checks only 512 KiB of parcels, so a slow validator's inbox grows. A parcel that is about to be ordered is fetched after 200 ms, and the fetcher looked only among those that were checked.
So the validator asked for parcels that were in its inbox, and the copies made it slower still. With three of seven in that state, every quorum waited for one of them.

## The fix
Before it asks for a parcel, a validator looks in its inbox. It keeps what it finds just as it would a fetched copy. It hashes at most one parcel in vain for each that it wants, and then asks as before.

One run for each of the seeds 0 and 1:

| | Without the fix | With it |
| --- | ---: | ---: |
| Committed from 60 to 270 s, tx/s | 37,000 and 40,000 | 73,000 and 73,000 |
| In the worst 10 s of those | 25,000 and 12,000 | 37,000 and 59,000 |
| Parcels fetched by then | 1,269 and 1,281 | 21 and 35 |
| 22 validators at 40 times the price, offered 150,000: committed from 20 to 30 s, seed 0 | 33,000 | 114,000 |

With seed 1 the load stopped after 300 s. The backlog drained at the same rate, and every cycle had its answer about 200 s later.

The simulator ends a run when a validator asks 200 times running to be stepped at once ("never sleeps"). A validator whose inbox is never empty does that, though it is working.
That ended one of the runs without the fix after 270 s, and would have ended both with it before 90 s. The runs with the fix were therefore made with that check off. It is unchanged in the repository.

This is not the cause of [D6](../mempool/D6-overload-memory.md), whose simulated case held 81 MB without the fix and 82 with it. Real processes were not run.

## The test
`parcels::a_parcel_that_waits_in_the_inbox_is_not_fetched_and_one_whose_twin_does_is`, and `costs::an_overloaded_chain_keeps_its_rate_for_a_minute` in the simulator.
