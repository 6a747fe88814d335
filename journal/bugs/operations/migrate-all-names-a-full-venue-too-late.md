# `migrate all` named a venue without room only after the upgrade

**State:** mended
**Cost:** One option, `--without-room`, so that a venue cannot veto an upgrade by using its last id.

## How it showed
In a review of the ceilings. The command ended by advising to free a thief's ids with the earlier release, which could no longer run.

## The cause
It prints its plan's review last.

## The fix
It fails with `without_room` before it seals any folder.

## The test
`test_a_venue_without_room_is_named_in_time_to_free_the_thiefs_ids`, in `check/migration/test_freed_ids.py`.
