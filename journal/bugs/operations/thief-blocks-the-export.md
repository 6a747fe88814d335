# A thief's scattered ids make an export fail

**State:** open
**Cost:** none yet

## How it showed

An independent test of the fixes had a stolen key use 4,095 ids with gaps. After the re-key, `export-accounts` failed as `too_many_runs`.

## The cause

[The export carries freed ids over as used](successor-repays-freed-ids.md), into a list of at most 4,096 runs. That fix stays, since paying twice is worse.

## What a fix needs

Joining the closest ids into ranges. That has not been tried.

## The test

`test_a_thiefs_scattered_ids_stop_no_export` in `check/guards`, which is expected to fail.
