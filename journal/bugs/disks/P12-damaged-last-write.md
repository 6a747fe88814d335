# P12: Damage to the last write, with a loss of power, passed for an old disk

**State:** mended
**Cost:** speed: each proposal waits for a second `fdatasync`, which took 0.9 ms beside the log's 1.7 on a busy virtual disk

## How it showed
docs/storage.md admitted it as a limit. A validator sent a vertex, lost power, and found that block damaged. It cut the block off as a torn tail, believed the vertex before to be its last, and could sign a twin.

## The cause
Only the watermark shows that the last write was synced, and the watermark was not synced itself.

## The fix
It is synced before the vertex is sent, and its name is synced when it is made. The writes and their order are as before.

Nothing cheaper would do. If a bad tail counted as forgetting, one loss of power could make everybody forget, and stop the chain.

## The test
`damage_to_the_last_write_is_noticed_after_a_loss_of_power_too` in the store's tests.

## What is left
Damage to both the last write and the watermark [is noticed too](damaged-tail-and-watermark.md). So, on a real chain, is [a log that is cut short beside a damaged watermark](A3-old-backup-forks.md#the-fix). A disk that loses what it has synced is [an old disk](A3-old-backup-forks.md#what-is-left).
