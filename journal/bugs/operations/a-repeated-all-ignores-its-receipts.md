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
