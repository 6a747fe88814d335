# An older, empty report let a drafter hide the slices of a net

**State:** mended
**Cost:** none

## How it showed

An independent test of signing noted it by reading. In a test, a holder's own graph orders nothing, and a signer also has the report that the holder made of an empty folder at an earlier attempt. It then signs a plan whose state hides a net that was paid.

## The cause

A report's state is not held against the plan if its folder has been lost since, with all that led to the plan's state. Any empty report counted as the later one, and a graph that ordered nothing counted as leading nowhere, whatever the log held.

## The fix

Only a report of this attempt outdates another, and an empty one outdates none of the same attempt. The log counts as well as the graph.

## The test

`a_holders_older_empty_report_lets_no_state_hide_a_slice_that_waits` in `crates/hand-over/tests/hand_over/rebuilding.rs`.
