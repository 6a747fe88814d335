# A refreshed epochs file loses the old one's proofs

**State:** mended
**Cost:** A file that is refreshed after each hand-over grows by up to 32,768 digests each time.

## How it showed

It was found by an independent test of the books. In an outage, `epochs --epochs OLD --json` succeeded with the old file's hand-overs, `current: false` and no `ancestry`. A lost receipt that the old file called `forked` then [verified](lost-side-still-verifies.md) with `anchored: true`. By the code, the same happens once validators have pruned those heights.

## The cause

`report` in `crates/cli/src/epochs.rs` printed only the proofs that it had just fetched.

## The fix

The chain keeps each proof that it has verified, and `epochs` prints them all. It fetches only what those lack. A proof also stays good after a hand-over has gone back below the base for which it was made, if it passes through the new base.

## The tests

In `crates/cli/tests/following/ancestry.rs`, `an_epochs_file_that_is_refreshed_in_an_outage_keeps_its_proofs` and the next.
