# A folder that had lost its key lost its last receipts

**State:** mended
**Cost:** None.

## How it showed
An independent test of [the fix before](a-restart-refuses-an-unseated-folder.md) killed the validators just after a receipt, and removed the key of the only one whose disk was left. No plan kept the receipt, though with the key it was rebuilt.

## The cause
The planner took no graph from a report without a seat. We had thought only of leavers and newcomers, which have none.

## The fix
It takes every report's graph. Each vertex is checked by its own signature.

## The test
`the_graph_of_a_folder_that_has_lost_its_key_still_gives_the_last_receipt` in `crates/hand-over/tests/hand_over/rebuilding.rs`.
