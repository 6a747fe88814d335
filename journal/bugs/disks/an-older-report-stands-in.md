# A report that a signer has kept from an earlier attempt passes for the new one

**State:** open
**Cost:** none

## How it showed

A review of [the fix for lying drafters](lying-drafter-outvotes-the-holder.md) noted it. A hand-over is abandoned, the chain pays again, and a disk is lost. The emptied signer still has the only holder's older report, and not its new one. A plan that uses the older one then undoes the receipt.

## The cause

Nothing in a report names its attempt. So `sign` counts that validator as heard, if the file is named in `--reports`, or was saved in the current directory in the last hour.

## Why it is open

An emptied folder has nothing to compare a report with. A challenge from each signer, or a name for the attempt that all pass to `report` and `sign`, would close it. Both change every documented recovery, and neither was built: see [decision 191](../../decisions/191-signers-read-the-reports-at-first-hand.md).

## The test

`a_holders_older_report_does_not_stand_in_for_its_new_one` in `crates/hand-over/tests/hand_over/rebuilding.rs`. It is expected to fail.
