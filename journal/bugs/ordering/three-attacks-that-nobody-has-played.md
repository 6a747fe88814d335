# Three ways to lengthen a stall were argued, and none came near 6 s

**State:** no bug
**Cost:** none

## How it showed

Each came from reading, as one more way to [a wait of over 6 s](C5-waits-over-six-seconds.md). All were measured with `measure --without-leader --scaled`.

| The attack | Its liar | The longest cycle |
| --- | --- | --- |
| Decoys use up the turns to fetch a slot | `hush`, which is new | 1.6 and 1.7 s at 64 validators, on two seeds. With no decoys it is 1.3 and 1.5 s. |
| Two convictions bring back the stall that [decision 500](../../decisions/500-a-fresh-conviction.md) cut | `bait-heirs` | 1.1 to 1.6 s at 31, on twelve fresh seeds |
| Liars [run out honest leaders' waits](slow-leaders-earn-a-liar-long-waits.md#what-is-left), and so make them grow | `seesaw`, kept up for 50 s | 3.0 s at 64, on one seed. Runs of 8 s take 2.4 to 3.0 s. |

## Why they gain little

The peers that are asked for a slot double every 100 ms, so decoys can put off an honest one by 500 ms at most among 150. A liar whose request has failed no longer counts. Waits grow only once over `f` distinct leaders have failed, and stop growing once they outlast what liars can hold back.

These are three liars, and no proof. None of them also leads, and none ran at 150.

## The test

`decoys_keep_no_vote_from_being_fetched_for_long` and `liars_that_are_aimed_at_fresh_convictions_keep_the_target`, in `crates/sim/tests/sim/heights_go_on.rs`.
