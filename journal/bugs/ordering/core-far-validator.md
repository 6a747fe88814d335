# On the next core, one far validator among abstainers stops heights until the timeout has grown

**State:** gone, with [the code that had it](../../decisions/230-one-core.md)
**Cost:** none yet

## How it showed
In simulation, two of seven validators abstained, and another moved 2 s away. Heights stopped for 13.5 s.

## The cause
Every quorum needs the far validator. Terms end before its votes come, until `T` has doubled enough.

## The fix
None has been tried.

## The test
`a_far_validator_among_abstainers_stops_heights_for_no_longer_than_a_commit_takes`, in `crates/ordering/tests/ordering/pace.rs`, is expected to fail. It allows three round trips, or 12 s.
