# An interrupted `report` could not be repeated

**State:** mended
**Cost:** None.

## How it showed
In an independent test of the operators' tools, a second `report --attempt` met a full disk. The third failed as `attempt_reused`, and said that the validator had run. Every operator then had to report again.

## The cause
Each report drew a new token in the data folder, and then rewrote the file that ties the attempts' names to it. The two cannot be written at once.

## The fix
A folder keeps its token for as long as an attempt's name refers to it. The token still ends when the validator starts, and no copy has it, which is all that it is for. The code that moved the names to a new token is gone.

## The test
`test_a_report_that_met_a_full_disk_can_be_repeated` in `check/guards/test_survivors.py`.
