# An interrupted `migrate all` lost its plan, or advised removing it

**State:** mended
**Cost:** None.

## How it showed
An independent test of the operator's tools killed it twice. After the council had signed, a repeat with other arguments advised removing the plan, and the council would sign no other. After the last conversion, a repeat restarted the chain a second time and named no loss.

## The cause
The advice was written for a chain with no council. And the plan was removed before the answer was printed.

## The fix
With a council, the advice never destroys the file. The plan is removed only once the answer is out, so a repeat gives the same answer.

## The test
The two tests named `test_all_finishes_no_earlier_plan_…`, in `check/guards/test_survivors.py`.
