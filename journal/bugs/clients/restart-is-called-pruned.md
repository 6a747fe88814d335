# After a restart of all validators, clients said that history was pruned

**State:** mended
**Cost:** a read of a height that never comes waits out its timeout

## How it showed

An independent test of the core killed all four validators. While their links were down, new cycles, withdrawals and
reads got 410 `not_held`.

## The cause

The client asked for a height that nobody had made again yet. Only the lookup of a nonce marked that refusal `behind`.

## The fix

Every route marks a height that is still to come. The client also takes any `not_held` of the state as "not yet",
since the state is never pruned.

## The test

`validators_that_have_yet_to_remake_a_height_are_not_taken_to_have_pruned_it`, in `crates/cli/tests/following`.
