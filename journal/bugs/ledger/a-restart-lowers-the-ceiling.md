# A restart left a venue's sent ids above its ceiling

**State:** mended
**Cost:** A restart that goes back across epochs takes 10^11 of each venue's spare ids for each.

## How it showed
In an independent test a thief took the last id, and a new key paid above it. A restart then went back before the theft. The venue could not
reopen, since every id above those that it had sent was also above its ceiling.

## The cause
The ceiling followed from the ids that were used at the base.

## The fix
A restart adds 10^11 for each epoch that it skips, which is the most that one can have raised it.

## The test
`test_a_venue_reopens_above_the_ids_of_a_key_whose_epoch_was_given_up`, in `check/migration/test_freed_ids.py`.
