# A restart undid receipts that the exported history held

**State:** mended
**Cost:** One operator's data folder takes the exported heights above its newest checkpoint.

## How it showed
An independent test of the operators' tools lost three disks of four, while the fourth validator was down. The export held every height. The manual's steps went on from the old disk, and undid three receipts for good.

## The cause
A plan was made only from reports, and no step put the export into one. `history restore` before `report` would have done it, for an archive, but no page or refusal said so.

## The fix
`report` and `all` take `--history`, for any validator: see [the decision](../../decisions/570-a-restart-takes-whatever-proves-itself.md). No program can find an export by itself. So a plan that undoes a shown receipt is refused until the operator consents, and the refusal names the flag.

A restore used to end the folder's token, as a start does. A `report` that was repeated after it would have failed as `attempt_reused`. Only a start ends it now.

## The test
`test_a_restart_keeps_the_receipts_that_only_the_exported_history_holds` in `check/guards/test_survivors.py`.
