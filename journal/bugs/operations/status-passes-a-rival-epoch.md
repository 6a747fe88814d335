# `status` called the validators of a rival epoch healthy

**State:** mended
**Cost:** none

## How it showed

An independent test of the operator's tools saw it exit with 0 beside two rival epochs.

## The cause

It dropped the error of a header that did not verify, and went by `/health` alone.

## The fix

A false header is that validator's problem, and a rival hand-over fails the command as `forked`.

## The test

`test_status_fails_among_validators_of_a_rival_epoch` in `check/migration/test_tools.py`.
