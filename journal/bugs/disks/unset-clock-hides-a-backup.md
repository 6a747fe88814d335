# A backup that was restored by a machine with an unset clock passed for the folder itself

**State:** mended
**Cost:** none

## How it showed
An independent test of the core found it on real processes. Three backups were put on new disks under a clock of the year 2000. None started as `forgotten`, and an id was paid a second time.

## The cause
A time of birth over ten years from the noted one was taken for [what a power cut leaves on Btrfs](lost-time-of-birth.md), on any file system.

## The fix
That exception now holds only on Btrfs, and only for a time in 1970 or over ten years ahead. Such a copy is still [an image](A3-old-backup-forks.md). Nothing was run on Btrfs.

## The test
`a_copy_has_forgotten_however_wrong_the_clock…`, in `crates/store/tests/store/folder.rs`.
