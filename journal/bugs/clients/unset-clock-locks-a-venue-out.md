# A venue whose clock read 1970 was told that every validator was an impostor

**State:** mended
**Cost:** none

## How it showed

An independent test of the core ran `submit` and `withdraw` with an unset clock.

## The cause

Validators' certificates are valid from 1975, and the client checked them against its own clock.

## The fix

Only the key matters, so the check uses a fixed day.

## The test

`test_a_venue_whose_clock_reads_1970_settles` in `check/guards`.
