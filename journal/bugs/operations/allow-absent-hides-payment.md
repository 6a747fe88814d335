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

An old test chain on the second core still rests on the number who sign, since its graph is not read.

No plain plan for one is drafted or signed any longer if too few have reported, and `migrate all` has lost the flag. It takes a `--give-up`, which admits the loss and holds every venue. `test_an_old_second_core_is_upgraded_without_a_validator_only_as_a_restart`, in `check/migration/test_releases.py`, shows that.

`apply` keeps the flag, for a plan that a reporter then did not sign, or that an earlier release enacted. Any quorum's signatures verify, so that hand-over exists whatever `apply` says. To refuse it for good would strand sealed folders, or have them make its rival.
