# A small `retention_mb` left only one checkpoint

**State:** mended
**Cost:** none

## How it showed

An independent test of the core set `retention_mb = 8`. The folder soon had one checkpoint, where the manual promises two, so a damaged one had none to fall back on.

## The cause

Pruning made room for the next checkpoint by removing the older one, a whole period before that room was needed.

## The fix

Pruning keeps two. A folder that is over its size drops the older only as it begins the next, so it still never holds the state three times. At first we only reworded the manual, in the belief that keeping two took a third copy.

The next try also kept the heights between the two. A second test then filled a disk that had sufficed, and lowering `retention_mb` did not help. So those are still pruned when there is no room, and a validator that falls back fetches them from its peers.

## The test

`the_older_checkpoint_stays_until_the_next_is_begun_however_small_the_folder`, in the store's tests, fails without the fix.
