# A liar's signed copy took the base from signers that had reached it

**State:** mended
**Cost:** none

## How it showed

An independent test of the fixes to signing had a liar send a copy with only its certificate of the base. `apply` failed as `side_unknown`, and the manual's way on lost receipts.

## The cause

Merging kept the copy that rebuilt fewer heights, so those between were in neither part.

## The fix

It keeps the one that rebuilds more, as every honest signer's does, and takes only signatures from the other.

## The test

`a_liars_copy_takes_no_rebuilt_height_from_the_others` in `crates/hand-over/tests/hand_over/reaching.rs`.
