# A returning validator starved while all the others skipped every checkpoint

**State:** mended
**Cost:** while two searches take turns, each is up to half as quick

## How it showed

Three seeds of [the property of turnover](../../decisions/586-a-retired-key-changes-only-the-proof.md) kept an empty disk or a newcomer away. The chain ran on, and every validator failed to finish each checkpoint, as if it crashed during it. An earlier checkpoint was on their disks.

In a script, a checkpoint that is 950 heights old was found in 22 s on a chain at rest, and not in five minutes on one that goes on.

## The cause

The search for an earlier checkpoint began again whenever a header named a newer one.

## The fix

The search that is interrupted goes on, in turn with the new one, until it finds a holder or runs out of heights. The script now takes 35 s, and 119 s beside a silent peer.

One search that only looks aside at each new name would be simpler. But if its start is stale, it walks an archive's whole history before it tries the newest checkpoint but one.

## The test

`an_old_checkpoint_is_found_while_the_chain_names_ever_newer_ones`, in `crates/validator/src/finality/catch_up/tests/checkpoints.rs`. The property of turnover now also has seeds that skip checkpoints during a return.
