# No signer checked a plan's `disputes_from` or `ends_read_keys`

**State:** mended
**Cost:** a liar that shows a fork or a loss to the signers alone costs one more draft

## How it showed

A review of the signers' checks noted it. In a test, the drafter of a fork's repair clears either field, and a validator that has every report still signs.

Without `disputes_from`, a repeat can pay a number that the fork gave to another account, even with the journal that has the lost receipt. Without `ends_read_keys`, a key whose revocation was given up reads again.

## The cause

Only the drafter worked the two fields out. A signer checked no more than their form.

## The fix

A signer works both out by the drafter's function, from its own folder, its own copies of the reports and the statements in the plan. It refuses a plan that guards less. A reporter now signs whether its folder is intact, and whether its report is cut short.

The plan carries the certificates that showed the drafter a fork, so a signer who lacks that report or receipt refuses no honest plan. The function no longer asks which side a landmark is of, since that was the drafter's word, and it checks the outcomes that it reads. A plan that names a number where nothing shows a fork is refused too. It would have switched off a client's own guard.

As with suspensions, a signer of the kept side learns of an unnoticed fork only from the reports, which the manual has it pass. Signers already checked the other derived fields: the base, `rebuilt`, `retires_below` and the suspensions.

## The test

The five `nobody_signs_` tests in `crates/hand-over/tests/hand_over/forks.rs`, and `a_forks_repair_is_signed_although_only_its_drafter_was_sent_the_lost_sides_report`.
