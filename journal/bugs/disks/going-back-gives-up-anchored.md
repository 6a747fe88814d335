# Going back an epoch undid anchored receipts that a disk still held

**State:** mended
**Cost:** One more flag, if a validator gives no report.

## How it showed

A review of the design found it by reading. If the only holder of the last base gave no report, `--give-up` went back below that base, and nobody was asked.

## The cause

The same as for [any other loss](give-up-signed-unwarned.md). Here no signer holds the payments, but all know of them from the last hand-over.

## The fix

The last base counts as a payment that every signer knows of. So each needs [consent to its height](../../decisions/141-consent-to-a-named-height.md) while any validator has not reported, and its holder always does.

## The test

`going_back_below_an_anchored_payment_needs_consent_while_a_validator_has_not_reported` in `crates/hand-over/tests/hand_over/consent.rs`.

## What is left

If no disk and no export has those heights, they are gone. An export is kept by restoring it into a folder before the report.
Validators could also confirm an epoch only once they hold its base. That was not built: it narrows the time in which one disk has the base, but every answer would be unanchored until a quorum had fetched it.
