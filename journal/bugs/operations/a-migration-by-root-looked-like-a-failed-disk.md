# A migration by root looked like a failed disk

**State:** mended
**Cost:** one more system call for each new file, if root works in another user's folder

## How it showed

In an independent check, a validator ran as a user of its own, as under the systemd unit, and `migrate` ran as root. The validator then stopped with
`disk_failed`, and told its operator to repair or replace the disk. Every operator who uses `sudo` would have been told so at once.

## The cause

New files in a data folder are for their owner alone, and root owned them.

## The fix

A file that root makes there is given to the folder's owner. That also covers `history restore`.

## The test

`a_file_that_root_makes_belongs_to_the_folders_owner` in `crates/store/src/disk/folder.rs`. It can fail only when root runs it.
