# After a `migrate all` that could not print, the next restart answered with the old plan

**State:** mended
**Cost:** None.

## How it showed
An independent test of the mends gave a restart a closed pipe, so its plan stayed on disk. The chain ran, and later lost two machines with their `epochs.json`. The same command exited 0 as `resumed`, and the chain stayed down. Keeping the plan until the answer is out had brought this.

## The cause
A plan counted as over only if every folder was converted, and the two empty ones knew nothing of it.

## The fix
It is over once any folder has gone on from it, unless another is still bound to it.

## The test
`test_all_does_not_answer_a_later_disaster_with_a_plan_that_has_run`, in `check/guards/test_survivors.py`.
