# On the next core, an overdue parcel can be ordered from one honest disk

**State:** gone, with [the code that had it](../../decisions/230-one-core.md)
**Cost:** none yet

## How it showed
As [on the default core](overdue-parcel-on-one-disk.md), in a review of protocol 11.

## The cause
At `n = 3f + 1`, while `f` are absent, a parcel that has used half of its life needs only `f + 1` holders.

## What is left
All of it. Without that rule, liars and far validators keep every batch out. The default core slows its rounds instead. Here slow rounds [end the leader's term](../ordering/core-far-validator.md), so that was not tried.

## The test
`nor_does_the_next_core_order_a_parcel_from_one_honest_disk`, in `crates/validator/tests/validator/unheld_parcel.rs`, is expected to fail.
