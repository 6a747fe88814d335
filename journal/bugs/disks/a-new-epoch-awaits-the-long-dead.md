# A restart of all as an epoch begins awaits a validator that was long dead

**State:** open
**Cost:** none yet

## How it showed

An independent test of [the cold start's rule](../../decisions/580-a-cold-start-fails-closed.md) killed one validator of four, passed a decree 200 rounds later, and cut the others' power in the new epoch's first rounds. They waited for their operators. Before that rule they resumed after 2 s. The window is 0.4 s on loopback, or as long as the new epoch stalls.

## The cause

A graph of under 8 rounds shows nobody's absence, so the start awaits everyone. The store has dropped the ended epoch's graph by then.

## What was considered

Nothing was built. The rule stays, since the fork that it prevents is worse, and SIGUSR1 ends the wait.

- **Trust the young graph.** A validator that enters the epoch a moment late would not be awaited by images from that moment.
- **Use the scores in the base's ordering state.** A start has that record only until the new epoch's first height.
- **Keep the set of those present in a file of the data folder, written as an epoch ends.** This is the one to try. Format 5 must still open with the last release.

## The test

`a_restart_of_all_as_an_epoch_begins_resumes_beside_one_that_was_long_dead` in `crates/validator/tests/validator/epochs.rs` is expected to fail.
