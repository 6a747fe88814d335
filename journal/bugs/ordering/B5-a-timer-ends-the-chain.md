# B5: With `min_round_ms = 0`, a stall of 30 s ended the chain for ever

**State:** mended
**Cost:** none

## How it showed
At 16 validators with that setting, which is allowed, liars abstained while one honest validator was down for 30 s. In the simulator there was then no round for the last 606 s of the run.

## The cause
In a stall the rounds slowed down by doubling `min_round_ms`, and twice nothing is nothing. So they ran to the last round that the graph holds, past which no vertex is accepted and nothing is decided.
One operator's setting was enough, since its vertex and the liars' are the `f + 1` that end everyone's wait.

## The fix
The pause of [lockstep](B4-halt-after-an-absence.md) is a multiple of `round_ms` or of its default, whichever is longer. So `round_ms = 1` cannot do the same.

## The test
`long_stalls::a_long_stall_does_not_use_up_the_graph_when_rounds_have_no_least_time`, which is the case above, and `no_timer_shortens_the_pause`.
