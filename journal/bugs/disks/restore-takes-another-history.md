# `history restore` took the files of another history for the archive's own

**State:** mended
**Cost:** a restore reads and verifies its files twice

## How it showed
One genesis was run twice, as it may be after [more than `f` lost disks](P13-more-than-f-lost-disks.md). An archive of the second run was given the first run's export, and `history restore` said that it lacked nothing.
Where it lacked heights, it would have been given the other history's.

## The cause
It checked each height's certificate, and nothing else. A height that the folder held was not compared, and no header was held against its neighbours. `history export` and `index` did check that.

## The fix
It first reads the files through. It fails with `forked`, and adds nothing, if a header differs from the folder's, or does not fit its neighbour in the files or in the folder.
Files that neither overlap nor touch the heights in the folder's log cannot be compared, which is [another bug](restore-across-a-gap.md).

## The test
`another_history_of_the_same_chain_is_not_restored` in `crates/cli/tests/history.rs`.
