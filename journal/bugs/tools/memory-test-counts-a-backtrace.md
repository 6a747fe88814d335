# A test of memory counted another test's backtrace

**State:** mended
**Cost:** none

## How it showed
`sixty_venues_that_spend_the_default_quota_on_meters_fit_a_validator` failed in CI with 1,996 MB, where 1,408 are allowed. With `RUST_BACKTRACE=1` it did so in 5 runs of 12, and always with that figure.

## The cause
The test was wrong. It counts the whole process's allocations, so the tests of its file take turns. The one that is expected to fail ended its turn before its assertion.
Its panic then loaded the symbols for a backtrace, and kept them, while the next test was counting.

## The fix
Each test keeps its turn until it ends. No limit, workload or assertion changed. It then passed 12 runs of 12.

## The test
That one, in `crates/executor/tests/memory.rs`.
