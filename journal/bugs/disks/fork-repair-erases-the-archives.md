# The repair of a fork erased the archives' earlier history

**State:** mended
**Cost:** An archive whose fork nothing places needs `--shared-to`.

## How it showed

An independent test of the operator's tools forked a chain with both archives on the lost side, after the others had pruned. `apply` dropped every height of the epoch from them, and no copy was left.

## The cause

If the plan's 256 heights did not reach the fork, nothing showed where it began, and the whole epoch was dropped.

## The fix

A plan carries 128 evenly spaced digests from the kept side's longest log. A folder that is proved to be of a fork keeps all up to the last that it shares, and that reporter holds the rest. Failing that, `apply` bisects with a running peer's anchors. Failing that too, an archive is refused until its operator names the height.

## The test

`an_archive_on_the_lost_side_keeps_the_history_that_both_sides_share` in `crates/hand-over/tests/hand_over/forks.rs`.

## What is left

Nothing proves those digests, since a proof would read the reporter's whole log. So after a fork a liar could make a lost-side folder keep some heights of its own side. No client believes those, for they have no anchor. Shared payments above the last shared digest are also copied to `given-up-*` files.
