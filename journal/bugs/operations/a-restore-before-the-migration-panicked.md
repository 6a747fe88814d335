# A restore before the migration panicked

**State:** mended
**Cost:** none

## How it showed

In an independent check, every disk of a chain of `a7e4c72` was lost. Today's `history restore` panicked at the first exported height.

## The cause

With no hand-over, epoch 0 is the running one, so the store read protocol 9's ordering state as protocol 10's.

## The fix

The command refuses with `migration_needed` before it opens the folder, and names both ways on.

## The test

`test_history_outlives_every_disk_of_the_first_release` in `check/migration/test_validators.py`.
