# One damaged parcel in an honest folder made every signer refuse a `--give-up`

**State:** mended
**Cost:** none

## How it showed

An independent test of the operator's tools flipped one bit in an old parcel. With one validator gone and one emptied, every plan failed as `bad_report`.

## The cause

That folder's state stood below the damage, while its vertices led to the top. Signers demanded that the plan use the lowest state whose graph reaches it, though no heights led from this one.

## The fix

They demand that only of a reporter whose last height the plan carries. For a lower one they ask whether the graphs give all the heights between, with their parcels.

## The test

`a_reporter_that_lacks_an_old_parcel_stops_no_recovery` in `crates/hand-over/tests/hand_over/reaching.rs`.
