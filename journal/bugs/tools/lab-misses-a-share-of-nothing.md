# The lab reported a duplicate share of `NaN` as a missed target

**State:** mended
**Cost:** none

## How it showed
All validators restarted late in a run, and the report said "NaN against at most 0.25: MISSED".

## The cause
Validators count transactions from their last start, and are asked when the timed part ends. If none was running then, or had committed any, the share was zero over zero.

## The fix
The share is then "not measured", and has no target. What was counted before a restart is still left out.

## The test
`a_duplicate_share_of_no_transactions_is_not_a_missed_target` in `crates/lab/tests/processes/reports.rs`.
