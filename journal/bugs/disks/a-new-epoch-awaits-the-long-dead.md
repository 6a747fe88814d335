# A restart of all as an epoch begins awaits a validator that was long dead

**State:** mended
**Cost:** Two more syncs as an epoch ends, if a validator is away.

## How it showed

An independent test of [the cold start's rule](../../decisions/580-a-cold-start-fails-closed.md) killed one validator of four, passed a decree 200 rounds later, and cut the others' power in the new epoch's first rounds. They waited for their operators. Before that rule they resumed after 2 s. The window is 0.4 s on loopback, or as long as the new epoch stalls. A later test showed that one restart is enough if the decree seats a newcomer, which does not yet count as running.

## The cause

A graph of under 8 rounds shows nobody's absence, so the start awaited everyone. The store has dropped the ended epoch's graph by then.

## The fix

When a validator learns that the epoch is ending, it writes who is away to the file `absentees`, under that epoch's id. A young graph then awaits the others, and whoever it has a vertex of. The last release ignores the file. If it is lost or damaged, the start awaits everyone.

The file is written before the last height's sync, so every signer of the hand-over has it. One that did not sign may lack it, and is released by the `f + 1` that run.

Two designs were rejected, and not built:

- **Trust the young graph.** A validator that enters the epoch a moment late would not be awaited by images from that moment.
- **Use the scores in the base's ordering state.** A start has that record only until the new epoch's first height.

Writing the file on entering the new epoch would have left a gap, since the hand-over is durable sooner.

## The test

`a_restart_of_all_as_an_epoch_begins_resumes_beside_one_that_was_long_dead` in `crates/validator/tests/validator/epochs.rs` was expected to fail, and now passes. `a_restart_of_all_as_an_epoch_begins_awaits_one_that_took_part_in_the_last` is its counterpart.
