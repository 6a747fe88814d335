# The upgrade forgot high ids that had been paid and freed

**State:** mended
**Cost:** After a freeing under protocol 10, the venue reopens once, and its new ids start at 1.7 × 10^13, with room for five more thefts.

## How it showed
An independent test paid the id `50_270104_00017` under protocol 10, and freed it. After the upgrade it was paid again, and `withdraw` called
its neighbour unpaid.

## The cause
Protocol 10 kept no record of which freed ids had been used. The upgrade used them up only to the first ceiling, and then raised that.

## The fix
It uses them up to 1.7 × 10^13, which is 97% of all ids.

A thief may have taken every id, so to use up the rest would leave the venue none. The state does not show which were its own, but
the venue knows. So if any freed id may be higher, the upgrade holds that venue, and it names N as after a restart. Below N its clients
sign nothing, and `withdraw` says `used_before`. It does so [after a later restart](../clients/a-freed-id-was-unpaid-after-a-restart.md) too.

To hold the whole chain would have been less code, and would have ended every venue's read keys for one venue's theft.

## The tests
In `crates/ledger/tests/ledger/ceilings.rs`, `a_freeing_that_left_no_record…` and `a_venue_whose_highest_freed_ids…`.
In `check/migration/test_freed_ids.py`, `test_a_freed_id_too_high_to_restore_is_not_paid_again`.
