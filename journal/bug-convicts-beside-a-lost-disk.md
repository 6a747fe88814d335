# One lost disk beside `f` convicted liars stops the chain, though they go on signing

**State:** open
**Cost:** none

## How it showed
[The independent check's](runs-of-the-check.md) `lost-disks-7`, with seed 15107 at `769981d`, stood still for five minutes, until it was ended. No answer was wrong.
Two liars of seven had signed twins, and said nothing on the slow path. Validator 4 was rolled back, heard from everyone, and was cleared to sign from round 852.
Both liars had signed in rounds 849 and 850. The four other validators stayed in 849. `lost-among-twins` did the same at four validators, with seed 15328 at `75a5e16`.

It is `f + 1` faults, so [no progress is promised](../docs/promises.md#what-counts-among-the-f). It gives liars nothing new, since they can stop the same chain by falling silent, which is [B6](bug-B6-lost-parcel-halts.md).
But it looks different: only one validator has forgotten, and every peer is linked and signing. The test below fails at `04286e9` too.

## The cause
By reading: a validator that has forgotten cannot sign in the round that the others are in, so they need a convict's vertex for their quorum. They may cite that only once it is public, and the slow path did not make it so.
Why it did not was not traced. A quorum of echoes needs the validator that has forgotten, and twins can split them.

## The fix
None was tried. Unlike B6, it has not been shown that none is possible. The operators' override, which ends B6, was not tried on it.

## The test
In `crates/validator/tests/validator/lost_disk.rs`, `the_chain_goes_on_after_one_lost_disk_beside_f_convicts_that_only_sign` is expected to fail. The test before it has the same liars with no twins, and passes.
