# A repeated `migrate all` ignored `--receipt` and `--history`

**State:** mended
**Cost:** None.

## How it showed
An independent test of [the fix before](all-undoes-a-shown-receipt.md) interrupted `all --give-up`, and gave it again with the flags that it had lacked. It finished the first plan, and undid three receipts that the export held.

## The cause
Two runs counted as the same by their orders and height alone.

## The fix
Their receipts, history and unseated folders must be the same too. The refusal says how to begin again.

## The test
`test_all_finishes_no_earlier_plan_that_lacked_its_receipts` in `check/guards/test_survivors.py`.

## It came back with a newer export
An independent review interrupted `all --history` with a stale export, and repeated it with a whole one. It finished the first plan, and undid an exported payment. The fix had noted only that there was an export, and how many unseated folders.

It now notes a digest of the export's file names and newest file, and each unseated folder's number and highest header. The export's last header would not do: once a folder is converted, a reader cuts the export short at the base, and a true repeat would be refused. The cost is that a repeat needs the export as it was, or else `sign` and `apply`.

The test is `test_all_finishes_no_earlier_plan_whose_source_has_grown`, in the same file.
