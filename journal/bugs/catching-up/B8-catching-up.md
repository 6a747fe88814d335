# B8: A validator that came back could chase the chain for ever

**State:** mended
**Cost:** a validator that is catching up also checks and parks the broadcasts of up to 96 rounds, and signs nothing while it is 16 rounds behind; no format changes

## How it showed
At 150 validators, in the independent check's `combined` with seeds 8204 and 8208, wiped validators served no read for 90 s. They had nearly every height. One fetched 205,859 vertices,
stayed about 30 rounds behind, and never signed again. Under `pause` with seed 7103 two never came back, and three passed 800 MB.

The simulator shows it once validators are short of CPU (`Plan::ordering_slowdown`). Of eight wiped validators among 64, with 13 liars that withhold, one was not current after 14 s.

## The cause
**Catching up was a race.** A height leaves the graph empty above its collection round, which is 32 rounds behind the chain. Whatever was broadcast more than 16 rounds past the graph was dropped.
So every new round had to be fetched too, from one peer at a time, and whoever did that no faster than the chain never arrived. These made it lose:

1. An answer's copy of a vertex that was already parked was parked again, in the answering peer's share. That holds 120, so the rest of the answer was dropped.
2. It asked up to 149 peers for parents, each sent much the same 1.5 MB, and it checked the copies. They were the memory, too.
3. Vertices that peers sent along, far ahead, waited for the horizon. Meanwhile their senders counted as unread, and were not asked for rounds.
4. It signed its way through old rounds, so those who came back together fetched each other's vertices. It also fetched parcels beside the heights that held them.
5. An answer of heights that took over 1.5 s was thrown away. When its graph stood still it asked every peer for the same heights, and after each fetched height it waited for another stall.

## The fix
There is no race any more, except for [vertices that liars hide](../ordering/hidden-vertices-outrun-a-return.md). The horizon is counted from the round that `f + 1` peers have reached, so what a validator lacks is a fixed gap. Fetching fills it, and
if no peer serves a vertex at all, the collection round passes it within 32 rounds. No limit was raised: the parking and the inbox were already bounded for each peer.

1. Such a copy takes its turn with the rest of its answer, and its signature is not checked again.
2. While it is rounds behind it asks three at a time. A peer that lacks more than `f` authors is not sent their later vertices.
3. They are dropped when they come.
4. More than 16 rounds behind it signs and echoes nothing. More than 16 heights behind it fetches no parcel.
5. A late answer is taken. The next height is asked of twice as many peers after each wait, which is short only if the whole chain is stalled. A validator that lacks
   the vertices or the parcels of a height that `f + 1` have certified asks for it at once. In a stall, heights do not wait behind a checkpoint.

## The test
- `returning::` in the simulator is the case above. The slowest was then current after 4.9 s. It was seen to fail at `34ef07c`, but that race is lost only on some schedules, so the tests below are the sharp ones.
- `returning::` in `crates/validator/tests` has one test for each rule, and the first serves no vertex at all.
- `asking::a_validator_that_is_rounds_behind…` and `asking::vertices_that_are_sent_along…` are causes 2 and 3.
- `an_answer_that_takes_seconds_is_still_taken`, `the_next_height_is_asked_of_twice_as_many…` and `heights_do_not_wait_for_a_checkpoint…` are beside `catch_up`.

On real processes at 150, `combined` with seed 8208 then kept every promise through all five episodes. Validator 95, which had never come back, was running 8 s after it began to catch up.
With seed 8204 every validator also came back after each episode, but that run was stopped before its record was judged.

`pause` with seed 7103, for 60 s at 20 million accounts, passed with 585 MB. The 49 were current after 9 to 19.4 s, so its target of 15 s was missed. Those are one run each, on a machine that had no core to spare.
Ten minutes away has not been run at 150.
