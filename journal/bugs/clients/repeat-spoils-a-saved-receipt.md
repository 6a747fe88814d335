# A repeat replaced an anchored saved receipt with one that was not

**State:** mended
**Cost:** none

## How it showed

An independent test of the clients repeated an id with `--receipts`, after a give-up and after its height was pruned. By reading, `nonce --save` also rewrote a receipt in place if it was behind a link.

## The cause

The journal keeps no path to the base, and the file was always replaced.

## The fix

A file of the same header is kept if only it has a path. `--save` follows a link, and renames a whole file into its target's place.

## The test

`a_repeat_keeps_the_anchor_of_a_saved_receipt_whose_height_is_pruned` in `crates/cli/tests/following`, and the test of `--save` in `crates/cli/tests/venue.rs`.
