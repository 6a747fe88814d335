# Three more kinds of copied folder passed for the validator's own

**State:** mended
**Cost:** availability: on a real chain, a watermark that is missing, or whose note of its birth is damaged, counts as a lost disk, and so does a crash in the first sync after hard links were made

## How it showed
An independent check attacked [the last fix for copies](copies-pass-for-images.md). It showed the first two with a real process, which was cleared to sign from a round that it had signed in, and the third in the store's tests.

| The copy | The cause | The fix |
| --- | --- | --- |
| One made of hard links, by `cp -al` | Its watermark is the original file, which the validator replaces and so leaves as it was. | A replaced watermark that has another name is given a false time of birth. It is looked at both before and after it is replaced. |
| One of a folder that was set up on ramfs, put on ext4 twice | Its watermark noted no time of birth, and one that notes none was believed. | On a real chain that folder has forgotten. |
| One without its watermark | The same | The same |

No loss of power leaves a real chain's folder so once set-up has ended, unless it has hard links, since the file is synced before it replaces the last.

## The test
`a_backup_of_hard_links…`, `so_has_one_that_was_made_during_a_sync…` and `a_real_chains_copy_that_notes_no_time_of_birth…` in `crates/store/tests/store/folder.rs` fail without the fix. `a_real_chains_folder_does_not_forget…` guards the other side.

## What is left
Hard links still pass if they are made during the very sync that replaces the watermark, and the validator also crashes in that sync. It then has no way to reach the old file, so they are [an image](A3-old-backup-forks.md#what-is-left), and stay open under A3. `so_has_one_that_was_made_during_the_very_sync…` is expected to fail.

A second check made 200 backups of hard links while five folders were being written, with no crash. Each had forgotten, and no original had.
