# A file that is older than its subvolume is a copy

**State:** in force
**Area:** disks
**Decision:** On Btrfs, a file that came with a snapshot has the snapshot's time as its time of birth. On ext4, XFS and ZFS the watermark also notes the file system's identity.
**Cost:** Three `ioctl`s in `unsafe`, and a `statfs` for each fuse.

## The problem
[Snapshots keep times of birth.](../bugs/disks/a-btrfs-snapshot-passes-for-current.md) A false alarm is costly too: if one reboot made every validator forget, the chain would need a restart.

## The options
| Option | Verdict |
| --- | --- |
| Note `st_dev` | Btrfs numbers its subvolumes' devices anew at each mount. |
| Note `f_fsid` | It is the device's number on XFS, and no kernel promises what it is on Btrfs. Only ZFS keeps it on disk. |
| Note the subvolume's UUID | It works, but only from the first start of the new program, and the ticket and a hand-over's token would each need a new field. |
| Compare the file's birth with the subvolume's | A clock that was stepped back raises a false alarm. |
| **Compare their transactions** | A file that came with a snapshot was made in the snapshot's transaction or before. Nothing is noted, so it also covers old folders. As a time of birth, it guards the watermark, fuses, ticket and token alike. |

The file system's identity is compared only if both the watermark and the kernel give one. Btrfs's is left out, since a cloned disk that is mounted beside its twin gets a new one each time.

## What is left
An exact image, a rollback in place, and an original that comes back after its snapshot has run. They are [a limit](../bugs/disks/A3-old-backup-forks.md), which the witnesses and the wait guard. No ZFS was at hand, so its one line is untested.
