# With coded parcels, a cosigner can test any of the drafter's ids

**State:** gone, with [the code that had it](../../decisions/230-one-core.md)
**Cost:** none yet

## How it showed
In [an independent attack](../../reviews/an-hour-as-a-curious-venue.md) on a private chain, a cosigner sent one trade in 12 parcels, and saw which were ordered. All 12 answers were right.

## The cause
Validators ignore a parcel whose `last_nonce` is used, and `Stripe::open` does not hold that field to the batches.

## The fix
None has been tried.

## The test
`whether_a_cosigners_parcel_is_ordered_says_nothing_of_the_drafters_other_nonces`, in `crates/parcels/tests/parcels/liars.rs`, is expected to fail.
