# A cycle was paid after its cut-off

**State:** mended
**Cost:** One more sync for a cycle with a cut-off.

## How it showed

An independent check sent an id twice, once with `--not-after` and once without, and the chain was down for the first. In either order the second paid late, with status 0.

## The cause

The journal kept a cut-off only with the batches that had it. Those cannot be signed until a validator gives the chain's time. And batches that had no deadline were never signed again.

## The fix

The cut-off is an entry of its own, written before anything is signed. A call that wants a deadline always signs again.

## The tests

`a_repeat_keeps_the_cut_off_of_the_first_try` in `crates/cli`.

## What is left

A signing with no deadline that has reached a validator stays payable until the id is withdrawn. So [a repeat may no longer add one](a-cut-off-that-a-repeat-added.md).
