# Btrfs snapshots of the data folders passed for current

**State:** mended
**Cost:** three `ioctl`s in `unsafe`. A validator that is moved onto a snapshot counts as a lost disk

## How it showed
An independent test put four folders back from snapshots. The chain was healthy, and paid an id again. Snapshots keep times of birth, on which the watermark and the fuses rest.

## The fix
A file that came with a snapshot counts as born with it. See [the decision](../../decisions/242-a-file-older-than-its-subvolume-is-a-copy.md).

## The test
`check/snapshots.sh`, which fails with the program of `0f4186d4`.
