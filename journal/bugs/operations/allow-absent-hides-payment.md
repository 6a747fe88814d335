# Liars could hide a payment in a plain hand-over

**State:** mended
**Cost:** A validator that lacks an ordered parcel is undrained until the chain has run a little longer.

## How it showed

A review of the design showed it in memory. Of seven, a parcel reached two liars and two absent validators. All three honest signers were drained just after its receipt.

## The cause

A folder was drained if it held no live batch. A quorum need not have an honest holder of a parcel. The flag `--allow-absent` guarded nothing, since any quorum's signatures verify.

## The fix

A folder is also undrained if its graph, by the closing rule, orders a parcel that it lacks. Every quorum has an honest author of a certificate for the last anchor, whose graph names every ordered parcel. So the flag is no longer needed.

## The test

`liars_and_absentees_cannot_hide_a_payment_from_a_bare_quorum` in `crates/hand-over/tests/hand_over/signing.rs`.

## What is left

A migration from protocol 9, and a chain on the next core, still rest on the number who sign, since their graphs are not read.
