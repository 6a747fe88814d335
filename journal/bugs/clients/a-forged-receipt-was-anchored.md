# `verify` called a receipt anchored that retired keys had forged

**State:** mended
**Cost:** Offline, a true receipt of the newest known epoch is not called anchored either.

## How it showed

An independent test replaced three validators, and had their retired keys certify a payment. With a current `epochs.json` in its folder, `verify` said `anchored: true`.

## The cause

The newest epoch that a verifier knew was taken for the present one, and it knew only what the forger's file told it.

## The fix

`Chain::placement_of` calls a header anchored only if a known hand-over is proved to lead on from it, or its epoch is trusted. Otherwise, in the newest known epoch, it is neither. `verify` reads `epochs.json` beside the genesis, and says up to which epoch it has checked. Python and Rust share the judgement.

The first fix counted the receipt's own hand-overs. An independent test of it had the forger end its epoch too, by replaying the council's true decree, and that was anchored. A chain now remembers from which epoch it knows only hearsay. That fix also failed every receipt beside an unusable `epochs.json`, which is now a warning.

Failing such a receipt was not an option, since every true receipt from the genesis alone is such. To call it `false` would send users to fetch it again for ever. With no news of a hand-over, nothing can tell a forgery.

## The tests

`verify_says_where_a_receipt_stands_among_the_epochs` in `crates/cli/tests/cli/following/commands.rs`.
