# `epochs` cannot prove up to 255 heights that every validator holds

**State:** mended
**Cost:** Up to 72 more small requests to a validator, at the edge of what it holds.

## How it showed

It was found by an independent test of the books. With no archive, all four validators held the heights from 53 to the base, 365. `epochs --ancestry-from 55` failed as `not_held`. The default file stops at the same place, so a lost receipt from there [still verifies](lost-side-still-verifies.md).

## The cause

`Remote::ancestry` asked for 256 headers, however few are wanted, and `/v1/ancestors` refuses them all if one is pruned.

## The fix

It asks only down to the lowest height wanted, and halves the count after `not_held`.

## The tests

In `crates/cli/tests/following/ancestry.rs`, `heights_just_above_the_pruned_ones_are_proved`.
