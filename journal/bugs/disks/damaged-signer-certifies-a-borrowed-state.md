# A signer with a damaged log certified what followed from the drafter's state

**State:** mended
**Cost:** none

## How it showed

An independent test of the fixes to recovery suspected it by reading, and a unit test then showed the signature. With `f` liars' it could have certified a net's height without the net, even if the plan was abandoned.

## The cause

A signer that executes on the plan's state must [sign only for the next epoch](../../decisions/166-a-closing-height-is-signed-in-the-next-epoch.md). It guessed whether it had from its log's highest height, which a damaged log cannot replay to.

## The fix

The replay itself says whose ledger it used.

## The test

`a_signer_with_a_damaged_log_certifies_nothing_without_the_hand_over` in `crates/hand-over/tests/hand_over/rebuilding.rs`.
