# An interrupted `apply` left no note that its folder had forgotten

**State:** mended
**Cost:** none

## How it showed

An independent test of the fixes to recovery noted it by reading. A [folder that was put back](sealed-folder-put-back.md) afterwards would have vouched for the new epoch.

## The cause

The note was written after the conversion, and a repeat found nothing to do.

## The fix

It is written first, and also with `--never-ran`.

## The test

`test_a_folder_is_converted_only_once_it_is_noted_as_forgotten` in `check/migration/test_tools.py`.
