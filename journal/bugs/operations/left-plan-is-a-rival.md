# After a split, a liar could halt the chain with the plan that was left

**State:** mended
**Cost:** Councillors sign twice. A client of a chain that split under an earlier release may still need `--trust`.

## How it showed

A review of the documents noted it. Two of four signers leave their plan with `sign --split`. A liar adds its own signature to theirs, and shows the result to each validator. All stop as `forked`.

## The cause

A signature cannot be taken back, and any two hand-overs of one epoch counted as a fork.

## The fix

A first fix had `apply` note the left plans in `epochs.json.left`, which saved validators and not clients. Now [the council picks the plan](../../decisions/255-the-council-picks-the-plan.md), and a plan that it has not picked never verifies.

The old file is not read. A rival halts only validators of the epoch that it would have begun, and every such epoch is of a protocol that no longer runs.

## The test

`among_liars_that_sign_everything_one_plan_verifies_and_the_rest_can_always_finish` in `crates/hand-over/tests/hand_over/picking.rs`, and the test of a split under release 11 in `check/migration/test_releases.py`.
