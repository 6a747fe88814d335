# Validators whose configs shared a folder exited at a change of epoch

**State:** mended
**Cost:** none

## How it showed

An independent test of the core kept four configs in one folder. At the first decree up to three validators exited with `bad_epochs`, and the chain halted.

## The cause

All wrote `epochs.json.draft` at once. One renamed it, and the others' renames failed. By reading, one that lagged could also put a shorter list in its place.

## The fix

Writers lock the draft, and so take turns. A validator leaves a file that already has its hand-overs and more.

## The test

`validators_that_share_a_folder_can_all_write_at_once` in `crates/settings/src/epochs_file.rs`.
