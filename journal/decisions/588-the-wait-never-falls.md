# The wait in a round grows by one function, and never falls in a stall

**State:** in force
**Area:** ordering
**Decision:** The wait for anchors and votes grows by half a timeout for each overdue round, to 2.7 s. It goes on beside the pause of lockstep, which grows in the same way, until that has caught up.
**Cost:** A vote that is held back for 2.1 s is waited for from round 15 of a stall. It was in rounds 10 to 12, and again from round 24. A lying leader can use up a wait until round 26, and not only until 12.

## The problem

A review found that the wait reached 3.06 s in round 12 of a stall, and that lockstep then began from 0.34 s. So a delay that had been outgrown worked again for eleven rounds.

## The options

Each cell is the longest cycle in seconds, on seeds 0 to 3 at 31 validators. The liars play `usurp`, and are the next 4, 8 or 10 to lead, as in `crates/sim/tests/sim/scripted_leaders.rs`. [A patch](../set-aside/wait-and-strike-trials.patch) has the variants.

| The step | In lockstep that wait | 4 | 8 | 10 |
| --- | --- | --- | --- | --- |
| 340 ms | ends, as before | 3.6, 3.6, 3.7, 4.9 | 8.0, 9.2, 9.6, 27.8 | 4.9, 11.7, 11.2, 16.5 |
| 340 ms | is the least pause | The same | 8.0, 9.2, 12.0, 36.1 | 4.9, 16.6, 16.1, 27.8 |
| 340 ms | goes on | Not run | 8.0, 9.2, 9.6, 27.8 | 4.9, 11.7, 11.2, 16.5 |
| 170 ms | is the least pause | 3.1, 3.1, 3.2, 3.8 | 5.8, 11.1, 5.4, 27.8 | 4.0, 10.8, 10.5, 16.5 |
| **170 ms** | **goes on** | 3.1, 3.1, 3.2, 3.8 | 5.8, 9.6, 5.4, 12.1 | 4.0, 8.4, 8.1, 11.2 |

`usurp` is not aimed at the wait in lockstep. The fourth row shows about what a liar would get that used all of it in every round.

A smaller step could lose against liars that hold back votes. It did not, on three seeds each:

| `measure`, at `--rate 300 --scaled` | 340 ms | 170 ms |
| --- | --- | --- |
| `spoil --with-leader`, 31 validators | 1.7, 2.0, 2.0 | 1.7, 2.0, 2.0 |
| `split --with-leader`, 31 | 3.0, 3.1, 2.7 | 3.0, 3.0, 2.7 |
| `seesaw`, 64 | 2.4, 2.6, 3.2 | 2.4, 2.6, 3.0 |
| `spoil --ordering-slowdown 90`, 31 | 4.7, 5.8, 7.5 | 4.7, 5.7, 6.0 |

**On 150 real processes** under `spoil`, [three pairs showed no clear difference](../measurements/beside-liars-that-abstain.md#150-processes-on-one-machine) between the steps. [Two earlier changes](490-refusing-a-leader.md#why-steady-and-patient-were-left-out) that slowed this growth passed in the simulator, and lost under `spoil` on a busy machine. Those stopped the growth, which this does not.

## What is left

Growth stops at 2.7 s with the backoff counted in. A timeout that backoff alone has taken beyond that still falls to the pause in round 27.

## A wrong guess

We expected the fall to matter, and a cure to cost time under `usurp`. Without the fall alone, nothing changed: the third row is the first. All the gain is from the smaller step.

## The test

`the_wait_for_a_vote_never_falls_in_a_stall_and_comes_to_outlast_the_liars`, in `crates/validator/src/dag/proposer/tests.rs`. It replaces a test that listed the old steps.
