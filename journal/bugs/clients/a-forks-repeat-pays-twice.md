# After a fork, a repeat paid a line twice

**State:** limit. What is left of it is among [the limits](../../../docs/known-issues.md#limits)
**Cost:** after a known fork, venues settle every lost id from their books

## How it showed
In an independent test, the lost side of a fork withdrew the id 1 and paid its line under the id 2. On the kept side a standby paid the id 1. After the restart, the id 2 was repeated by its lost receipt.

## The cause
A lost receipt was trusted as if the lost heights had continued the base.

## The fix
It repeats nothing if the plan shows a fork, or if its height is not above the base.

## What is left
A fork of which no report has any proof, with a receipt above the base. The headers between the two are lost, so it looks like any lost receipt.

## The test
In `crates/cli/tests/cli/following/repeats.rs`, `a_receipt_from_the_lost_side_of_a_known_fork_repeats_nothing`. `a_fork_that_nobody_knows_of_pays_no_line_twice` is expected to fail.
