# A returning validator starves while all the others skip every checkpoint

**State:** open
**Cost:** none yet

## How it showed

Three seeds of [the property of turnover](../../decisions/586-a-retired-key-changes-only-the-proof.md) kept an empty disk or a newcomer away. The chain ran on, and every validator failed to finish each checkpoint, as if it crashed during it. An earlier checkpoint was on their disks.

In a script, a checkpoint that is 950 heights old is found in 22 s on a chain at rest, and not in five minutes on one that goes on.

## The cause

The search for an earlier checkpoint begins again whenever a header names a newer one. If the chain needs that validator, nothing new is named, and it returns.

## What is left to try

Go on with the search beside the request for the newest. Nothing was built.

## The test

`an_old_checkpoint_is_found_while_the_chain_names_ever_newer_ones`, in `crates/validator/src/finality/catch_up/tests/checkpoints.rs`, is expected to fail.
