# B4: After one honest validator had been away for two minutes, liars kept the chain halted

**State:** mended
**Cost:** availability: after a stall in which rounds went on, each round takes up to 2.9 s until a height is certified. In a stall every vertex is echoed.

## How it showed
The liars of `outlast` abstained while one honest validator of 31 was down for 120 s. Nothing committed, which is allowed, and the rounds went on and slowed down.
In the simulator there was no height in the whole hour after that validator's return.

## The cause
While a round was being paced the pacemaker did not look at its parents, so it did not start the slow path. Once the pace was longer than the deadline, a validator first
learnt that it could not cite a vote when it had no time left to wait. The liars then made one honest vote too heavy to cite in every round.

The argument for liveness had missed this, since it rested on waits that each validator ends on its own opinion.

## The fix
[Lockstep](../../../docs/design/protocol.md), in `proposer/lockstep.rs`. Twelve rounds after the last certified anchor, a round lasts for a fixed pause after its quorum, and every vertex
takes the slow path meanwhile, unless it is only execution that lags. [The argument](../../../docs/design/protocol.md) is new, and says which steps are not proved.

A rule that the old argument needed is gone: the leader of the rotation is no longer waited for when it has failed or is a suspect. The wait that grows while a height is overdue stays, since [it saves time](C5-waits-over-six-seconds.md).

## The test
`long_stalls::the_slow_path_runs_in_rounds_that_a_long_stall_has_slowed_down`, which is the case above, and
`in_lockstep_every_vertex_takes_the_slow_path_and_only_an_honest_proposal_ends_the_pause`.
