# `apply` took from an epochs file what it refused as signed plans

**State:** mended
**Cost:** none

## How it showed

A review of the design found it, and an independent test repeated it on real processes. Five of seven signed. One operator passed `--allow-absent`, and the others needed no flag with its `epochs.json`.

## The cause

Only a proposal had its signers counted.

## The fix

`apply` counts the signers of every hand-over that the folder has yet to pass. That matters only [where the flag is still needed](allow-absent-hides-payment.md).

## The test

`a_folder_counts_the_absent_of_a_hand_over_that_others_have_enacted` in `crates/hand-over/tests/hand_over/signing.rs`.
