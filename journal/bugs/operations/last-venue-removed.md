# A hand-over could leave nobody to submit a decree

**State:** mended
**Cost:** none

## How it showed

[An independent test](../../reviews/an-hour-at-changing-the-members.md) removed the last venue that was not suspended.

## The cause

Suspensions are in the ledger's state, which a plan's rules did not see.

## The fix

[A plan carries its orders](../../decisions/142-a-plan-carries-its-orders.md), and every signer checks them by a decree's rules. A validator uses its own state at the base, and the drafter a report's proof of it.

## The test

`the_last_venue_with_a_working_key_is_not_removed` in `crates/hand-over/tests/hand_over/members.rs`.
