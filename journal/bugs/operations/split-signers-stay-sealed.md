# Signers who split between two plans had no safe way on

**State:** partly mended
**Cost:** A flag, `sign --split`. After it is used, a liar that signed both plans in secret can show a rival hand-over.

## How it showed

A review of the design noted it. If two of four signed each of two plans, neither had a quorum, and no folder started.

## The cause

A validator signed one plan, and nothing could release it.

## The fix

Plans have a rank, and a signer may move up once the signed copies show that its own plan cannot gain a quorum. [Decision 165](../../decisions/165-a-split-ends-at-the-higher-plan.md) has the argument, and what a liar can still do.

An emptied folder that moves keeps its token, which the other plan may lack. At first it did not, and the new epoch could not start.

**It is still open if some validator signs nothing.** Two of four on the lower plan, one on the higher and one lost cannot move, since the lost one may have completed the lower plan. They must trust each other to destroy their copies, and remove their seals.

## The test

`signers_who_split_between_plans_come_to_exactly_one` and the one after it, in `crates/hand-over/tests/hand_over/signing.rs`. On real processes, the first test of `check/migration/test_tools.py`.

`a_bare_quorum_that_splits_beside_a_lost_validator_comes_to_one_plan` is expected to fail.
