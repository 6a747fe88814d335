# A file of 65 small nets was refused

**State:** mended
**Cost:** Adjacent `net` lines cover each other's trades only if they commit in one height, in an ordered cycle.

## How it showed
An independent test submitted 5 kB, and was told that it was over 20 MiB.

## The cause
Any consecutive nets were taken for the slices of one, of which there may be 64.

## The fix
Only `Cycle::netting` joins them. Joining a run only when it fits would have made a line's outcome depend on how many others follow it.

## The test
`lines_that_are_nets_stay_apart_however_many_are_adjacent`, in `crates/client/src/venue/netting.rs`.
