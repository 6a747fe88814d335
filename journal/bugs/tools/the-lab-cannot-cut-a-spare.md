# The lab panicked if a scenario cut off a spare

**State:** mended
**Cost:** none

## How it showed
[The existing tests, on a chain with a past](../../reviews/the-tests-on-a-chain-with-a-past.md). A scenario that cut off the validator which had replaced validator 0 ended with "index out of bounds".

## The cause
The clients' list of outages had a place for each founder, although a fault may name a spare.

## The fix
It has one for every validator that has a process.

## The test
`a_validator_that_a_decree_has_seated_can_be_cut_off` in `crates/lab/tests/lab/processes/epochs.rs`.
