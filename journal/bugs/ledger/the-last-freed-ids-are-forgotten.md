# The upgrade forgot high ids that had been paid and freed

**State:** limit
**Cost:** After a freeing under protocol 10, the venue's new ids start at 1.7 × 10^13, with room for five more thefts.

## How it showed
An independent test paid the id `50_270104_00017` under protocol 10, and freed it. After the upgrade it was paid again, and `withdraw` called
its neighbour unpaid.

## The cause
Protocol 10 kept no record of which freed ids had been used. The upgrade used them up only to the first ceiling, and then raised that.

## The fix
It uses them up to 1.7 × 10^13, which is 97% of all ids.

## What is left
Freed ids above that, and more than 10^11 above the venue's highest, stay unused. A thief may have taken every id, and the state does not show
which of them were the venue's own. To use them all up would leave it none.

## The tests
In `crates/ledger/tests/ledger/ceilings.rs`, `a_freeing_that_left_no_record…`. `the_very_last_ids…` is expected to fail.
