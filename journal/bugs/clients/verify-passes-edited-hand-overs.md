# `verify` passed a receipt whose hand-over was edited

**State:** mended
**Cost:** `verify` checks each hand-over's signatures twice

## How it showed

An independent test of the guards repeated a parameter, or replaced the signatures and passed `--epochs`. Both verified.

## The cause

`Parameters` was a plain map, which keeps the last of two equal keys. A chain takes a plan that it already knows without looking at its signatures.

## The fix

`Parameters` refuses a repeated name, in decrees and orders too. `verify` also follows the file's hand-overs from the genesis alone.

## The test

`test_verify_refuses_a_receipt_whose_hand_over_was_edited` in `check/guards`.
