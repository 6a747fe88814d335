# A drafter could free a venue's ids

**State:** mended
**Cost:** A plan that changes the charter must be drafted by this release to be signed by it.

## How it showed

A review of the design found it, and an independent test repeated it on real processes. The drafter added a series to a plan that re-keyed a venue. A standby then paid an id twice.

## The cause

The plan held the resulting charter, and not the contribution in which the new key had signed its `free_from`.

## The fix

[A plan carries its orders](../../decisions/142-a-plan-carries-its-orders.md), and every signer checks them by a decree's rules. The charter must be just what follows from them. A venue is re-keyed once in a plan, or a drafter's own key could come between and free the ids.

## The test

`a_drafter_frees_no_id_that_the_venue_has_not_signed_for` in `crates/hand-over/tests/hand_over/members.rs`.
