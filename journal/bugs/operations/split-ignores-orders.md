# A split could end at the plan that lacked a suspension, or the council's consent

**State:** mended
**Cost:** Councillors must sign before anyone moves.

## How it showed

An independent test of the fixes to recovery noted it by reading. Of two plans with one base, the one without a `suspend` order won half the time.

## The cause

Their digests decided the rank, and a move asked nothing of the council.

## The fix

Among plans with one base, the one that suspends more venues is higher. A signer moves only to a plan that the council has signed. A plan that keeps more still comes first, and a second hand-over can carry the other's orders before anyone starts.

## The test

`split_signers_come_to_the_plan_that_suspends_and_only_once_the_council_has_signed_it` in `crates/hand-over/tests/hand_over/members.rs`.
