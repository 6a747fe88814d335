# A replaced key worked again on a successor

**State:** mended
**Cost:** none

## How it showed

An independent test of the fixes assembled a successor from a re-keyed venue's old contribution. The stolen key then paid.

## The cause

The export named no key that had been replaced.

## The fix

It names each, and a genesis that has one is refused.

## The test

`test_a_replaced_key_works_on_no_successor` in `check/guards`.
