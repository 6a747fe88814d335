# On the next core, a run of lying leaders outlasts the simulator's bound

**State:** open
**Cost:** none yet

## How it showed
`tidewater-lab sim --validators 20 --seeds 40524 --preview core` failed `bounded_wait`: a batch waited 1.90 s where 1.89 is allowed. No promise of safety broke.
Each change of format gives that seed other lots, so it no longer shows this.

## The cause
That leader lied. Its anchors came on time and were never proved, so it was replaced only after `T`. [That part is mended](../../decisions/108-ending-a-barren-term-sooner.md),
and `a_leader_whose_anchors_are_never_proved_is_replaced_within_a_second` failed before.

But liars win one lot in three, and each such term costs a second or more. A long enough run passes any fixed bound.

## The test
`next_liars::a_batch_is_answered_within_its_bound_when_liars_win_four_lots_in_a_row`, in the simulator, is expected to fail.
