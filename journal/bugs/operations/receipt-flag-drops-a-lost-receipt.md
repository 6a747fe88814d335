# `--receipt` passed over a receipt that an earlier hand-over had left out

**State:** mended
**Cost:** A plain `draft` fails if it is given a receipt that was given up long ago.

## How it showed

An independent test of the fixes to recovery found it by reading. `review` named no loss, even for a receipt that refuted a plain hand-over.

## The cause

The command ignored the error `GivenUp`.

## The fix

A plain draft refuses that receipt, and a plan with `--give-up` names its height among the undone payments.

## The test

`a_receipt_that_an_earlier_hand_over_left_out_is_not_passed_over_in_silence` in `crates/hand-over/tests/hand_over/consent.rs`.
