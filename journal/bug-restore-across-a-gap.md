# `history restore` takes another history if it has nothing to hold it against

**State:** partly mended
**Cost:** files that do not join an archive's heights need `--across-gap`, so after a checkpoint a restore must wait until the export has reached it

## How it showed
One genesis was run twice, as it may be after [more than `f` lost disks](bug-P13-more-than-f-lost-disks.md). A validator of the second run, which had taken a checkpoint, was given height 440 of the first, which lay in a gap of its log.
Once started it was healthy, filled the rest of the gap from its peers, and served another header at 440 than a peer did. The same files are now refused.

## The cause
[The earlier fix](bug-restore-takes-another-history.md) refused only what contradicted a header in the log. Even an overlap proves too little, since two histories may part after it and before the folder's later heights.

## The fix
The files' last height must be in the folder or just before one that is, or the files must go on from the folder's highest. Otherwise it fails with `history_gap`, and adds nothing. A checkpoint's height now counts as held.

It also adds only the heights that it has checked, and syncs those that come before a damaged or missing file.

## What is left
An empty folder takes any certified history, and so does `--across-gap`. So does, by reading, a folder whose heights all come before the two parted, since the files of either go on from its highest.
Both histories have true certificates, so nothing on that machine can tell which one the others run.
After an override that gave up heights, put the older exports away.

## The test
In `crates/cli/tests/history.rs`, `files_that_do_not_join_the_folders_heights…` fails without the fix, and `another_history_is_not_restored_into_an_empty_folder` is expected to fail.
