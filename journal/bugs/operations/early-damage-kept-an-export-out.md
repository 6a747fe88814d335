# Damage to an export, at a height that a survivor held, kept its later heights out of a restart

**State:** mended
**Cost:** None, unless the export is damaged. The folder's heights since its checkpoint are then read once more.

## How it showed
An independent test left it as a lead. An export alone had a receipt, and one of its earlier files was damaged. `--history` failed, so the operators could only restart without that receipt.

## The cause
It read the export from the folder's checkpoint on, and stopped at the first flaw, even in a height that it did not need.

## The fix
After a flaw in a height that the folder holds, it goes on from the first that the folder lacks. That one must still name the folder's header before it. `migrate all` tries each folder. A flaw earlier in the same file still hides it.

## The test
`test_an_export_that_is_damaged_where_a_survivor_is_whole_gives_its_later_heights` in `check/guards/test_survivors.py`.
