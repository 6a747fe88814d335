# `/proof` and `nonce --save` waited for ever if the validators stopped

**State:** mended
**Cost:** None.

## How it showed

An independent test of the clients saw it by reading.

## The cause

After a receipt they fetch its height, which falls back on following the log, and that has no end.

## The fix

`batch_of` is `unanswered` once too little of the log has come for 12 s and a read's timeout.

## The tests

`a_lookup_ends_if_the_validators_stop_between_the_receipt_and_its_batch` in `crates/cli/tests/cli/following/lookups.rs`.
