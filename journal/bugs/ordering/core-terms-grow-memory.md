# On the next core, memory grows with each term that commits nothing

**State:** gone, with [the code that had it](../../decisions/230-one-core.md)
**Cost:** none yet

## How it showed
A review of the design predicted it. Among scripted peers, one core held 1,252 vertices and anchors after five such terms, and 3,243 after fifteen. No crash has been seen.
A first try, with two of seven abstaining and one down, showed no such growth in three minutes.

## The cause
`Anchors::collect` drops anchors and their pins only when a height is certified.

## The fix
None has been tried.

## The test
`memory_levels_off_while_terms_end_with_no_commit`, in `crates/ordering/tests/ordering/puppets.rs`, is expected to fail.
