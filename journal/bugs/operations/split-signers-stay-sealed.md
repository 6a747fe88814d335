# Signers who split between two plans had no safe way on

**State:** mended where there is a council. [The last signers can still split](last-signers-split.md).
**Cost:** Councillors sign twice. With no council, signers who split must all destroy their copies.

## How it showed

A review of the design noted it. If two of four signed each of two plans, neither had a quorum, and no folder started.

## The cause

A validator signed one plan, and nothing could release it.

## The fix

A first fix [ranked the plans](../../decisions/165-a-split-ends-at-the-higher-plan.md), and let a signer move up. It failed if some validator signed nothing: two of four on the lower plan, one on the higher and one lost could not move, since the lost one might have completed the lower plan. No rule is safe there with one round of signatures.

Now [the council picks the plan](../../decisions/255-the-council-picks-the-plan.md), which is the second round. Validators sign any number of plans. Whoever signs last can still split, but those are a few councillors who pass one file along.

## The test

`a_bare_quorum_that_splits_beside_a_lost_validator_comes_to_one_plan`, in `crates/hand-over/tests/hand_over/picking.rs`. On real processes, the first test of `check/migration/test_plans.py`.
