# A thief's scattered ids made an export fail

**State:** mended
**Cost:** beyond 3,840 runs, the unused ids between a thief's closest ones are used up on the successor too

## How it showed

An independent test of the fixes had a stolen key use 4,095 ids with gaps. After the re-key, `export-accounts` failed as `too_many_runs`.

## The cause

[The export carries freed ids over as used](successor-repays-freed-ids.md), into a list of at most 4,096 runs.

## The fix

It closes the smallest gaps beside freed ids until the venue has room for 256 runs of its own. A gap that follows the venue's own
ids is closed last, and one in a partly paid cycle never. [Why a thief's ids stay used on a successor](../../decisions/169-the-leaf-keeps-what-was-freed.md#successors).

## The test

`test_a_thiefs_scattered_ids_stop_no_export` in `check/guards`, and the test in `audit/freed.rs`.
