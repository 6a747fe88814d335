# Signers who split between two plans had no safe way on

**State:** mended
**Cost:** A flag, `sign --split`. After it is used, a liar that signed both plans in secret can show a rival hand-over.

## How it showed

A review of the design noted it. If two of four signed each of two plans, neither had a quorum, and no folder started.

## The cause

A validator signed one plan, and nothing could release it.

## The fix

Plans have a rank, and a signer may move up once the signed copies show that its own plan cannot gain a quorum. [Decision 165](../../decisions/165-a-split-ends-at-the-higher-plan.md) has the argument, and what a liar can still do.

## The test

`signers_who_split_between_plans_come_to_exactly_one` and the one after it, in `crates/hand-over/tests/hand_over/signing.rs`. On real processes, the first test of `check/migration/test_tools.py`.
