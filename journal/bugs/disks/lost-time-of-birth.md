# A power cut on Btrfs could pass for a restored backup

**State:** mended
**Cost:** on Btrfs, a copy that was born in 1970 or over ten years later passes for an image

## How it showed
By reading, and then on a simulated disk. It was not run on Btrfs. In the version of Linux that was read, `fill_inode_item` in `fs/btrfs/tree-log.c` leaves the time of birth out of the log of
synced files. So a file that was synced just before a power cut, as the watermark always is, can come back with zero or rubbish there.
Its validator then forgot what it had signed, and [more than `f` of those](P13-more-than-f-lost-disks.md) stop the chain until the override.

## The cause
[A3's fix](A3-old-backup-forks.md) took any other time of birth for a copy's.

## The fix
A copy is born within years of its original. A time that is over ten years from the noted one has been lost, and says nothing, like a torn watermark. That was [too wide, and was narrowed](unset-clock-hides-a-backup.md).

## The test
`a_time_of_birth_that_a_power_cut_has_lost_is_not_that_of_a_copy` in `crates/store/tests/store/faults.rs`.
