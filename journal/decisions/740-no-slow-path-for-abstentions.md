# The slow path does not start for abstentions, and its words keep their syncs

**State:** in force
**Area:** ordering
**Decision:** While a validator awaits votes that would be a quorum, and may cite all those that have come, an abstention that it may not cite does not start the slow path.
**Cost:** If those votes never come, the slow path starts at the timeout and not at the quorum. Liars that vote can still start it in every round.

## The problem
Under `spoil` [on 150 machines](../measurements/three-slow-cases-on-many-machines.md) a round took 400 ms, and a validator synced 21 times a second, against 7 when healthy.
A review put that down to the syncs of words, and proposed to make them cheaper. We first asked why there were words at all, since [a fresh convict](500-a-fresh-conviction.md) needs none.

A trace at 64 validators showed them in nearly every round, and not only after a strike.

1. A liar goes on signing after its conviction, and its accomplices cite it. So their vertices rest on a convict, and nobody may cite them.
2. They abstain, so they need not wait for the anchor, and complete each round's quorum before the last honest vertex has come.
3. The graph then holds a quorum that may not be cited. That made every validator *limited*, and each echoed the liars' vertices and all of the next round.

None of that could help. The validator had to wait for the honest votes in any case, and those are a quorum by themselves.

## The rule
A validator is not limited while the votes that it holds are all cited, and those still to come could make them a quorum. A vote that it may not cite starts the slow path at once, as before.
So does having no quorum of citable parents at the timeout, which is what the argument for liveness uses. Nothing changes in what may be cited, echoed or vouched for.

| [By itself](../measurements/beside-liars-that-abstain.md) | Before | After |
| --- | ---: | ---: |
| Simulated, 64 validators, three seeds: p99, ms | 1,718; 1,641; 1,445 | 1,250; 1,239; 1,252 |
| Messages that a validator sends in a second | 2,076 | 1,114 |
| 64 processes, one pair: p99, ms | 2,318 | 1,263 |
| Syncs a second | 19.9 | 5.6 |

**Part of that gain is luck.** The liars now stay uncited, so the mule no longer takes their bait either. We aimed them again, by having each fall silent after its strike.
Against those this rule gains nothing, and [the reserve](741-a-reserve-for-the-last-votes.md) and [more spreads](742-hidden-and-lost-votes.md) gain as much.

## Cheaper syncs, which were not built
| The proposal | The attack |
| --- | --- |
| Send vouches before their sync | A vouch cannot be contradicted, but it can be forgotten. One validator delivers a vertex and signs on it, and the others lose power. Only `f + 1` honest echoes are on disk, and nobody will echo a convict anew, so that vertex never becomes backed. The model of history already has this flaw, and finds it: `a_vouch_must_be_synced`. |
| Sync echoes with no fuse | A disk that is put back to just before an echo would pass for current, and its validator could echo the other twin. Fuses are what shows such a disk. This is argued, and was not run. |
| Send echoes before their sync | The model finds that it breaks the bound on history: `an_echo_must_be_synced`. |

They would also have gained little. With the mended table, a vertex's own sync is 3.5% of a round on those machines, and its mean is 12 ms where the review had inferred 60.
What counts is the slowest of the 101, which took 146 ms on average. Those were about ten machines on starved hosts, to which the words' packets added half a core of work.

## What else was tried
**Allowing for the committee's lag** before a late validator starts the slow path. An earlier build, without [prompt copies](742-hidden-and-lost-votes.md), had stayed slow in two runs of three on one machine,
and we guessed that late rounds and words were feeding each other. With the copies, p99 was 2.0, 2.2 and 1.7 s without the allowance, and 2.3, 1.9 and 2.6 s with it. [It was undone.](../set-aside/allowing-for-lag-before-the-slow-path.patch)

**A wrong guess** was that those liars' vertices could be told from honest ones by the test for echoes. They pass it, since they look like validators that the proof reached late.

## The tests
`the_slow_path_begins_at_once_for_a_vote_and_only_once_late_for_an_abstention` in the proposer, and `such_convictions_leave_no_slot_undecided_and_seldom_start_the_slow_path` in the simulator.
