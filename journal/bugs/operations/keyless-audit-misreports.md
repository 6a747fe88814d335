# An audit with no key passed as another validator, and was never anchored

**State:** mended
**Cost:** none

## How it showed

An independent test of the fixes to recovery saw `audit --validator 0` pass at validator 1's `operator_listen`, and say NOT ANCHORED on a healthy chain.

## The cause

That port has no certificate. And the other validators confirm no epoch to a stranger.

## The fix

The audit compares the number in the validator's status. With `--api` it also counts as anchored if that validator is healthy, and proves a height of the newest epoch that is under ten seconds old. To fool that takes both a liar and a wrong clock at the auditor.

## The test

`test_an_audit_with_no_key_is_anchored_and_of_the_validator_that_it_names` in `check/migration/test_tools.py`.
