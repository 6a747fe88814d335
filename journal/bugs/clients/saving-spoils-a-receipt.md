# Saving a receipt could destroy an earlier one

**State:** mended
**Cost:** none

## How it showed

Independent tests of the clients found by reading that `--receipts` replaced another chain's file of the same name,
and that `nonce --save` rewrote its file in place.

## The cause

A name has only the venue and the nonce.

## The fix

Another chain's receipt is not replaced, and `--save` renames a whole file into place.

## The test

`a_saved_receipt_of_another_chain_is_not_replaced` in `crates/cli`. No test fills the disk.
