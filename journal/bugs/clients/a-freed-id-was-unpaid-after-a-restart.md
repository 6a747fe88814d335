# An id that protocol 10 had paid and freed was called unpaid after a later restart

**State:** mended
**Cost:** After a restart, such a venue gets `used_before` for every old id from 1.7 × 10^13 up that shows no payment.

## How it showed

[The first fix](../ledger/the-last-freed-ids-are-forgotten.md) admitted it, and a review of the project's records listed it.

## The cause

The ledger keeps only a venue's latest reopening, so the client could not tell those ids from lost ones. It chose the answer that invites paying again.

## The fix

It says that it cannot tell, in `withdraw` and in `nonce`.

## The tests

`test_a_freed_id_too_high_to_restore_is_not_paid_again` in `check/migration/test_freed_ids.py`.
