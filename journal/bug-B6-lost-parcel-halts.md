# B6: One liar and one failed disk stopped the heights for ever

**State:** mended
**Cost:** protocol change; speed: a parcel waits for one more acknowledgement below ten validators, and at `n = 3f + 1` while `f` are absent

## How it showed
Of four validators, a liar showed a parcel to one honest validator, acknowledged it too, and never served it. That validator's disk failed. After ten minutes height 84 was ordered and 20 was certified.

## The cause
Two acknowledgements of four ordered a parcel, since a tenth of four is none. And at any `n = 3f + 1`, with `f` honest validators absent, a parcel was common with `f + 1`. Either way it could have one honest holder.

## The fix
No parcel is ready with fewer than `f + 2`, scarce or common. The `n − f` honest validators are still enough. Nothing changes at 150, where the fewest were 52.

A test chain with `extra_acks_percent = 0` keeps `f + 1`, and a real chain may no longer set that. With three of four needed, twin parcels could never both be ready, and the figures
and the model that check that rule have four validators.

## The test
`crates/validator/tests/validator/unheld_parcel.rs`, and `at_every_size_a_ready_parcel_has_two_honest_holders_and_the_honest_suffice`.

## What is left
`f` liars and a lost disk are still `f + 1` faults, so the liars can stop the chain for as long as they [stay silent](bug-P13-more-than-f-lost-disks.md#what-is-left).
Operators have an override for that. A lost parcel had none.
