# An overdue parcel was ordered from one honest disk

**State:** mended
**Cost:** beside `f` silent liars and `f` far validators, payments wait for the far ones

## How it showed
A review of protocol 11 read it from the rules. Among four, with one cut off, a liar showed a parcel to one honest validator, and it was ordered 16 rounds later. One lost disk could then lose it, receipt and all.

## The cause
The first fix for [far validators](../time/far-validator-keeps-drafts-out.md) let `f + 1` holders do for an old parcel.

## The fix
That rule is gone from the default core, and [the rounds wait](../../decisions/173-rounds-wait-for-a-far-holder.md) instead. [The next core](core-overdue-parcel.md) still has it.

## The test
`no_parcel_is_ordered_from_one_honest_disk_while_a_validator_is_absent`, in `crates/validator/tests/validator/unheld_parcel.rs`.
