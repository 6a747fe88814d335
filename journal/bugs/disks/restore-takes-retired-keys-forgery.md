# `history restore` took a history that retired keys had forged

**State:** mended
**Cost:** Files that end in an epoch from before an unseat must reach that epoch's end, or a height that the folder holds.

## How it showed
An independent test of the operators' tools replaced three validators, and had their old keys certify another first epoch. `restore` added that to an emptied archive, which then halted as `diverged`.

## The cause
The import had its own test for whether signatures are enough, and that knew only of restarts.

## The fix
It asks `Chain::anchor_needed`, as every other reader does.

## The test
`test_heights_that_retired_keys_could_have_forged_are_taken_from_nobody` in `check/guards/test_survivors.py`.
