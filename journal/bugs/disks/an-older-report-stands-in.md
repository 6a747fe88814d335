# A report that a signer has kept from an earlier attempt passed for the new one

**State:** mended
**Cost:** operators on several machines agree on a name for each `--give-up`, and pass it to `report` and `sign`

## How it showed

A review of [the fix for lying drafters](lying-drafter-outvotes-the-holder.md) noted it. A hand-over is abandoned, the chain pays again, and a disk is lost. The emptied signer still has the only holder's older report, and not its new one. A plan that uses the older one then undoes the receipt.

## The cause

Nothing in a report named its attempt. So `sign` counted that validator as heard, if the file was named in `--reports`, or was saved in the current directory in the last hour.

## The fix

A validator counts as heard only by a report that [is shown to be of this attempt](../../decisions/220-a-report-is-of-one-attempt.md). Any other still adds to what the plan must keep.

## The test

`a_holders_older_report_does_not_stand_in_for_its_new_one` in `crates/hand-over/tests/hand_over/rebuilding.rs`. On real processes, `test_a_report_of_an_earlier_attempt_does_not_stand_in_for_a_holders_new_one` in `check/migration/test_tools.py`.
