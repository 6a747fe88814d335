# A lying drafter can give up a receipt whose only honest holder refuses to sign

**State:** open
**Cost:** none

## How it showed

An independent test of the fixes to recovery made the one liar of four the drafter too. One disk was lost, and one validator had been down. The plan rebuilt a net's height without the net. Only the current validator refused, and the other three were a quorum.

## The cause

A signer judges a plan by its own folder, and neither of those two knew of the payment. The drafter could as well have left the height out.

## Why it is open

Those two see the same as if the holder had lost its disk too, and they must sign then. Signed reports would let them see what the drafter dropped, unless it calls the holder absent. Waiting for every signature would let any liar stop a recovery. So a fix can only make the lie plain in `review`, and that is not built. The manual has such signers draft for themselves, from first-hand reports.

## The test

`a_lying_drafter_finds_no_quorum_for_a_plan_that_drops_a_reported_receipt` in `crates/hand-over/tests/hand_over/rebuilding.rs`. It is expected to fail.
