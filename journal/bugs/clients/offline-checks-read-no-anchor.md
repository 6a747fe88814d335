# Offline checks passed the lost side of a fork

**State:** mended
**Cost:** A true proof from an epoch that gave heights up fails offline as `unanchored`, unless it comes with its anchor.

## How it showed

A review found that Python's `Record.verify` read no anchor. By reading, nor did any `verify` of the Rust types but a saved receipt's, nor a decree's file, nor a draft's proof of its time.
`export-accounts --history` said `anchored: false`, and wrote a file of balances that could not say so.

## The cause

`CertifiedHeader::verify` checked signatures, and left it to each caller to remember `anchor_needed`.

## The fix

It now refuses a header that needs an anchor. A caller that anchors the header itself says so, with `verify_unanchored`. A validator's check of a witness is strict too.

## The tests

`no_proof_from_the_lost_side_of_a_fork_verifies_offline` in `crates/cli/tests/following/client.rs`, and `test_records_and_cursors_of_a_lost_history_are_refused` in Python.
