# A lie had a plain hand-over use an empty height's number again

**State:** mended
**Cost:** More hand-overs end with an empty height whose certificate verifies only beside the hand-over. A validator that gave no report may refuse to sign, and then only applies the plan.

## How it showed

A review of the documents noted it. In a test, one of four validators hid its vertices, and the base was below a height that had been certified. A drafter could do the same by dropping everyone's.

## The cause

If all had reported, a plain plan took only the heights that the ordinary rule decides, and the liar's vote had decided the last. No signer checked that the plan had all its empty heights.

## The fix

A plain plan takes every height that [the closing rule](../../decisions/140-a-hand-over-reads-the-graphs.md) gives, which needs just one certificate. A signer refuses a plan that lacks a height which its own graph gives, alone and with the plan's. Any quorum has an honest author of such a certificate.

## The test

`a_lying_report_has_no_plain_hand_over_use_a_heights_number_again` and the one after it, in `crates/hand-over/tests/hand_over/rebuilding.rs`.
