# On the next core, a stall among liars outlasted the simulator's bound

**State:** open
**Cost:** none yet

## How it showed
`tidewater-lab sim --validators 20 --seeds 40524 --preview core` fails `bounded_wait`. Among mixed liars, heights stopped for a second before the term ended, and a batch waited 1.90 s where 1.89 is allowed. It was one of [about 2,900 seeds](../../decisions/096-hosting-the-next-core.md). No promise of safety broke.

## The cause
It has not been traced.

## The test
`next_core::a_batch_is_answered_within_its_bound_when_a_term_ends_among_mixed_liars`, in the simulator, is expected to fail.
