# A new attempt could not count the validators that had signed

**State:** mended
**Cost:** none

## How it showed

An independent test of [named attempts](../../decisions/220-a-report-is-of-one-attempt.md) found it on real processes. Two intact folders sign. The two emptied ones must then report again, since they have restarted, or since nobody gave a name. They refused the new plan as `reports_missing`, and the sealed two could make no new report.

## The cause

It was a regression. A signature stood in for a report only on that very plan.

## The fix

It stands in for any plan that keeps at least as many payments. Its signer's folder has judged the first plan, and is sealed. The signers then end their split as usual.

## The test

`a_new_attempt_counts_those_who_are_sealed_for_the_last` in `crates/hand-over/tests/hand_over/signing.rs`.
