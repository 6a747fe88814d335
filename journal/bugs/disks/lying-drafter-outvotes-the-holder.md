# A lying drafter gave up a receipt by leaving out its only holder's report

**State:** mended
**Cost:** Each operator sends its report to every other, and each signer reads them all. One that has lost its data must name the absent.

## How it showed

It is what remained of [a drafter's lies about reports](lying-drafter-alters-a-report.md). The one liar of four drafts. One disk is lost, and one validator was down. The drafter calls the fourth absent. Only that one refuses, and the other three are a quorum.

A report that the holder had signed for an abandoned hand-over of the same epoch served too, and `review` then named nobody.

## The cause

All that the two honest signers knew of the holder came through the drafter.

## The fix

[A signer judges the plan by the reports that it was sent itself](../../decisions/191-signers-read-the-reports-at-first-hand.md): their logs, graphs, heights beyond damage, and suspensions.

## The test

`a_lying_drafter_finds_no_quorum_for_a_plan_that_calls_a_receipts_holder_absent` and the one after it, in `crates/hand-over/tests/hand_over/rebuilding.rs`. On real processes, `test_an_emptied_validator_does_not_take_the_drafters_word_that_a_holder_is_absent` in `check/migration/test_tools.py`.
