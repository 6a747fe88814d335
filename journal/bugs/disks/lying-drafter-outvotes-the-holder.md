# A lying drafter can give up a receipt by leaving out its only holder's report

**State:** open
**Cost:** none

## How it showed

It is what remains of [a drafter's lies about reports](lying-drafter-alters-a-report.md). The one liar of four drafts. One disk is lost, and one validator was down. The drafter calls the fourth absent. Only that one refuses, and the other three are a quorum. `review` does name it as absent.

By reading, a report that the holder signed for an abandoned hand-over of the same epoch would serve too, and `review` would name nobody.

## The cause

The two honest signers see the same as if the holder had given no report, and they must sign then.

## What was tried

[Signed reports](../../decisions/167-a-plan-carries-its-signed-reports.md) were built. They bind what a report holds, but cannot show that one was given, or that it is the latest. Waiting for every signature would let any liar stop a recovery. A fix needs a way from the holder to the signers that does not pass the drafter, and so another step for operators. That was not built.

## The test

`a_lying_drafter_finds_no_quorum_for_a_plan_that_calls_a_receipts_holder_absent` in `crates/hand-over/tests/hand_over/rebuilding.rs`. It is expected to fail.
