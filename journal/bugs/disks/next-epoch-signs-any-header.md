# The next epoch's signatures counted on any header of an ended epoch

**State:** mended
**Cost:** A plan has one more field.

## How it showed

A review of the tests noted it, in the product and in the Go verifier. A certificate for height 1 passed with signatures that were made for the next epoch, though the hand-over had rebuilt nothing.

## The cause

[Such signatures](../../decisions/166-a-closing-height-is-signed-in-the-next-epoch.md) are meant for the heights that a hand-over makes again, but a verifier could not tell which those were.

## The fix

The plan counts them, as `rebuilt`, and its signers check the count. A verifier takes such a signature only on a header of those heights.

## The test

`the_next_epochs_signatures_count_only_on_the_heights_that_its_hand_over_names` in `crates/types/tests/types/hand_overs.rs`, and the last test of `check/wire/epochs_test.go`.
