# On the next core, a run of lying leaders outlasts the simulator's bound

**State:** mended
**Cost:** none

## How it showed
`tidewater-lab sim --validators 20 --seeds 40524 --preview core` failed `bounded_wait`: a batch waited 1.90 s where 1.89 is allowed. No promise of safety broke.
Each change of format gives that seed other lots, so it no longer shows this.

## The cause
That leader lied. Its anchors came on time and were never proved, so it was replaced only after `T`. [That part is mended](../../decisions/108-ending-a-barren-term-sooner.md),
and `a_leader_whose_anchors_are_never_proved_is_replaced_within_a_second` failed before.

But liars win one lot in three, and each such term costs a second or more. A long enough run passes any fixed bound.

## The fix
There were two faults. `T` doubled from the second brief term on, so a run cost more than the promised second or two for each leader. It now [doubles so soon only if a validator looks slow](../../decisions/114-a-term-opens-on-a-quorum.md).
And the bound was the released core's. It now grows by the time that each further lying leader took, up to 2 s. A term counts only if traitors led it and the one before, and a traitor won its lot.
That a run has no fixed length is a stated limit.

## The test
`next_liars::each_further_lying_leader_in_a_row_costs_under_two_seconds`, in the simulator, with six in a row.
