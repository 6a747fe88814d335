# Validators went on after a hand-over of old images was refuted

**State:** mended
**Cost:** Whoever holds such a receipt, or a rival hand-over, can halt the chain until the next hand-over.

## How it showed

[An independent test](../../reviews/an-hour-at-undoing-a-receipt.md) migrated old images. Later receipts were undone, though the plan claimed to give up nothing, and no validator said so.

## The cause

An image passes for drained. A validator ignored any header of an ended epoch, and kept a rival hand-over to itself.

## The fix

A certified header that refutes a plain hand-over is a witness of a fork: the validator halts, keeps it, and shows it to its peers. Only a hand-over that gives up ends that. A validator that stops for a rival first sends it to its peers. `draft --receipt` refuses such a base beforehand, and so does any report's stored witness.

## The test

`a_receipt_that_migrated_images_lack_halts_them_all_until_it_is_given_up` in `crates/hand-over/tests/hand_over/forks.rs`. `test_a_rival_hand_over_that_one_validator_is_shown_stops_them_all` is in `check/migration/test_recovery.py`.

## What is left

If nobody shows a later receipt, nothing tells [old images](A3-old-backup-forks.md) from the truth.
