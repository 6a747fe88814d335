# No signer checks a plan's `disputes_from` or `ends_read_keys`

**State:** open
**Cost:** none

## How it showed

A review of the signers' checks noted it. In a test, the drafter of a fork's repair clears either field, and a validator that has every report still signs.

Without `disputes_from`, a repeat can pay a number that the fork gave to another account, even with the journal that has the lost receipt. Without `ends_read_keys`, a key whose revocation was given up reads again.

## The cause

Only the drafter works the two fields out. A signer checks no more than their form.

## What is left

No fix has been tried. A signer could work both out from its own copies of the reports, and refuse a plan that guards less. It must not refuse an honest plan because a liar sent it another report than the drafter's. Until then, `review` shows both fields, and an operator can compare them with a draft of its own.

## The test

`nobody_signs_a_forks_repair_that_disputes_no_number` and `nobody_signs_a_forks_repair_that_keeps_the_read_keys`, in `crates/hand-over/tests/hand_over/forks.rs`, are expected to fail.
