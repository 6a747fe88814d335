# A refreshed epochs file loses the old one's proofs

**State:** open
**Cost:** None, since it is not mended.

## How it showed

It was found by an independent test of the books. In an outage, `epochs --epochs OLD --json` succeeded with the old file's hand-overs, `current: false` and no `ancestry`. A lost receipt that the old file called `forked` then [verified](lost-side-still-verifies.md) with `anchored: true`. By the code, the same happens once validators have pruned those heights.

## The cause

`report` in `crates/cli/src/epochs.rs` prints only the proofs that it has just fetched.

## The fix

None has been tried. It should also keep those that `load_epochs` verified.

## The tests

In `crates/cli/tests/following/ancestry.rs`, `an_epochs_file_that_is_refreshed_in_an_outage_keeps_its_proofs` is expected to fail.
