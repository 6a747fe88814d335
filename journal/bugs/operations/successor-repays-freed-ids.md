# A successor paid a freed id again

**State:** mended
**Cost:** such an export needs an archive

## How it showed

An independent test of successors re-keyed a venue with too low a `--free-from`. The old chain's clients refused to pay its id again, and a successor's paid it.

## The cause

The ledger forgets freed ids, and clients find them in history. A successor has only the ledger.

## The fix

If any id was freed, the export replays from the genesis. It carries over as used the freed ids that had been paid, or withdrawn one by one.

## The test

`test_a_paid_id_that_was_freed_is_not_paid_again` in `check/guards`.
