# B6: One liar and one failed disk stopped the heights for ever

**State:** mended, but for a limit that no rule can mend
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
At any size, `f` liars that fall silent while one disk is lost stop the chain until its operators act. That is what stalled [the checker's `lost-disks`](../../reviews/checks-of-the-first-fixes.md#after-the-last-fix) with seed 9901.

The rest are no quorum without the validator that has forgotten, so it must sign in the round that they are in. It may have done so before, and shown only those who are now silent.
**So no rule can end the stall without the risk that an honest validator signs twins.**

When `n = 3f + 1` that can be a fork. A has lost its disk, B and C say that the chain is at height 10, and D says nothing. Either D lies, and the chain must go on from 10. Or D is honest and
slow, B lies, C was cut off, and A, B and D certified height 11. A and C see the same in both runs, for as long as D is slow. Going on in the second is [the fork of A2](A2-lost-disk-forks.md).
It is no different if D says that it has forgotten, since it may have.

At other sizes, such as 150, two quorums overlap in one or two validators more, so one such twin need not fork the chain. But the silent may have lost their disks too, and be doing the same. A rule that
let just one of them sign twins was not tried, since every argument for safety here assumes that the honest sign none.

The stall ends by itself when one of the silent is back with its disk. Otherwise the operators end it with [the offline hand-over](../../decisions/104-the-offline-hand-over.md).

In `crates/validator/tests/validator/lost_disk.rs`, `the_chain_waits_for_a_hand_over_after_one_lost_disk…` shows the wait. `one_lost_disk_beside_f_silent_validators_is_ended_by_a_hand_over` shows the way out.
