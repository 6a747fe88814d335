# One near liar kept a venue from hearing `too_many_runs`

**State:** mended
**Cost:** `f + 1` reads every 8 s while a cycle is being dropped

## How it showed

An independent check filled a venue's leaf, and had the nearest validator answer every read with the leaf as it was before. A `settle` in Rust, whose clock was an hour fast, never ended.

## The cause

Once a batch is dropped, the library watches its leaf for the reason. It asked only the nearest validator, until that showed a full leaf. An expiry would have
moved its reads past the old height, but these batches lived for an hour. Python already asked more widely.

## The fix

One read in 16 goes to `f + 1` validators, as when a signer waits for a trade.

## The test

`the_nearest_validators_old_leaf_does_not_hide_a_full_one_from_a_fast_clock` in `crates/node/tests/api/paying_once.rs`.
