# `history restore` before `migrate apply` led to a false `diverged`

**State:** mended
**Cost:** none

## How it showed
An independent test of the operators' tools found it on real processes. An archive that had missed a hand-over was restored from a later export. `restore` exited with 0, or panicked. The validator then stopped as `diverged`, and `apply` said that good payments were given up.

## The cause
The files were verified under the export's hand-overs, and logged under the validator's own, earlier epoch.

## The fix
`restore` refuses with `epoch_ended` before it opens the folder, and names the `apply` command to run.

## The test
`history_is_restored_only_once_its_hand_overs_have_been_applied`, in `crates/cli/tests/history.rs`.
