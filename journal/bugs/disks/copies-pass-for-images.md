# Three kinds of copied folder passed for the validator's own

**State:** mended
**Cost:** speed: each sync also makes a file and syncs the folder, which added 1.4 to 10 ms in a script of those calls, on a busy virtual disk, and [24 to 44 ms to a cycle's p99](../../reviews/attacking-the-watermark.md#what-the-third-sync-costs) at 31 validators, and [about 240 ms at 150 on one disk](../../measurements/what-the-fixes-cost.md#a-third-sync-in-each-round), which takes it past a second; availability: a real chain's validator refuses a file system with no times of birth, and a folder that is moved to another file system before its first start counts as a lost disk

## How it showed
[A3](A3-old-backup-forks.md) had left them. In the store's tests each was believed, so its validator could sign twins unless a peer told it better.

| The copy | The cause | The fix |
| --- | --- | --- |
| A backup of the last 32 syncs, written back in place | The watermark was made anew only that often, and a file that is written over keeps its time of birth. | It is made anew at every sync. |
| One from before the first start | Set-up noted no time of birth. Nor did the file with which `keygen` calls a key new, so set-up could be run again on a copy. | Both do. A test chain's set-up does not, since its folders are often copied to where they run. |
| Any, on a file system with no times of birth | Nothing could tell. | The start ends with `data_folder_no_times_of_birth`, unless it is a test chain. |

If more than `f` operators move their folders before the chain begins, it waits for [the override](../../../docs/operators/running.md). That gives up nothing then, since nobody has signed.

**What would not do.** A file's time of change also moves with `chown`, so one command on every machine would stop the chain. Its inode number is often used again by the copy.

## The test
`so_has_one_from_a_single_sync_ago` and the two after it in `crates/store/tests/store/folder.rs`, and `a_key_is_not_new_again…` in `crates/cli/tests/ceremony.rs`. Each fails without its fix.
An independent check tried ramfs, which has no times of birth, and found [more such copies](copies-without-a-birth-pass.md) and [a fault in the refusal](a-refused-start-forgets.md).
