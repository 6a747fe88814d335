# A suspended thief kept its key from being replaced

**State:** mended
**Cost:** none

## How it showed

An independent test of the operator's tools had a suspended key submit once a second. Every plain hand-over failed with `not_drained`.

## The cause

Any batch with unused nonces counted as one that may have been paid above the base.

## The fix

A batch of a key that is suspended at the base does not count. It could commit only after a decree, and that decree's own batch would count.

The same check took the base's nonces for those of a new epoch that had logged no height, though its hand-over may have freed them. There, every batch now counts.

## The test

`a_suspended_key_that_goes_on_submitting_does_not_keep_the_chain_from_draining` in `crates/hand-over/tests/hand_over/members.rs`.
