# A successor pays a freed id again

**State:** open
**Cost:** none yet

## How it showed

An independent test of [the export of decisions](successor-undoes-the-council.md) re-keyed a venue with too low a `--free-from`. The old chain's clients refused to pay its id again, and a successor's paid it.

## The cause

The ledger forgets freed ids, and clients find them in history. A successor has only the ledger.

## What a fix needs

The export cannot simply mark every id of an earlier series as used, since a thief may have used them all. It needs each such id's digest, from an archive, in a form that the successor can prove. That has not been tried.

## The test

`test_a_paid_id_that_was_freed_is_not_paid_again` in `check/guards`, which is expected to fail.
