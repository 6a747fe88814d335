# A venue with a fast clock could not pay by `--directory`, or look up a paid id

**State:** mended
**Cost:** none

## How it showed

An independent test of the clients set the venue's clock 60 s ahead, and got `not_current`. One of the core had seen `paid` time out in the same way.

## The cause

Both waited for a height stamped after the venue's own clock.

## The fix

An account's asset and an id that has ended never change, so any verified height will do. Only an answer of "not yet" waits for the present.

## The test

`test_a_fast_clock_pays_by_name_and_finds_what_is_paid` in `check/guards`.
