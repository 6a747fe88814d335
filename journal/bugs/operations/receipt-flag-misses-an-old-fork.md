# `--receipt` passed a base that lacked an old receipt

**State:** mended
**Cost:** none

## How it showed

An independent test of the mended hand-over ran old images 270 heights past a saved receipt, and migrated them with it. The command exited with 0.

## The cause

The drafter could compare a receipt only with the plan's 256 heights, and passed any older one.

## The fix

The plan carries such receipts, `review` says that they are unchecked, and each signer compares them with its log. `migrate all` refuses one that no folder can check.

## The test

`a_receipt_of_the_other_side_is_noticed_however_far_below_the_base_it_lies` in `crates/hand-over/tests/hand_over/forks.rs`.
