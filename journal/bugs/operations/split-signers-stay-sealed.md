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

No fix for that was built, since none is safe with one round of signatures:

1. The three cannot tell a lost validator from an honest one that signed the lower plan and was then cut off. If the two moved, both plans could have a quorum, with no liar.
2. So only the lone signer could move, downwards. But the fourth may have signed the higher plan instead. The two then see an even split, which they must be able to leave, and move up while it moves down. Again both have a quorum.
3. Reversing the rank only swaps the two plans' parts.

A signer would have to promise to stay before another moves. That is a further round, with a new kind of signed statement.

## The test

`signers_who_split_between_plans_come_to_exactly_one` and the one after it, in `crates/hand-over/tests/hand_over/signing.rs`. On real processes, the first test of `check/migration/test_tools.py`.

`a_bare_quorum_that_splits_beside_a_lost_validator_comes_to_one_plan` is expected to fail.
