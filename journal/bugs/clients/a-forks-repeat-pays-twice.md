# After a fork, a repeat paid a line twice

**State:** mended
**Cost:** a venue allows each repeat by hand, and after a known fork settles every lost id from its books

## How it showed
In an independent test, the lost side of a fork withdrew the id 1 and paid its line under the id 2. On the kept side a standby paid the id 1. After the restart, the id 2 was repeated by its lost receipt.

## The cause
A lost receipt was trusted as if the lost heights had continued the base.

## The fix
It repeats nothing if the plan shows a fork, or if its height is not above the base. Any other fork looks like plain lost heights, so
[no lost payment is repeated until the venue allows it](../../decisions/361-a-venue-allows-each-repeat.md).

## The tests
In `crates/cli/tests/cli/following/repeats.rs`, `a_receipt_from_the_lost_side_of_a_known_fork_repeats_nothing`, and
`a_lost_receipt_pays_nothing_by_itself…`, which runs both histories.
