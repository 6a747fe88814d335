# A delayed request read a checkpoint of a chain that had since gone private

**State:** mended
**Cost:** each request's access is checked twice

## How it showed
An independent test of the ledger and of access asked for a piece of the next checkpoint while the chain was open, and held its own request back for 22 s by running into debt. A decree made the chain private meanwhile. The piece came, with another venue's later payment in it.

## The cause
A route's access was checked when the request came. Each handler had to remember to check again after its wait, and those for checkpoints checked only the key, or nothing. The status and the metrics did not check either.

## The fix
The guard that every route must have now checks again when the answer is ready. A validator knows the hand-over of every height that it holds, so the second check is by a charter at least as new as the answer. Streams still check each height.

## The test
`a_request_that_came_while_the_chain_was_open_gets_no_answer_once_it_is_private`, in `crates/api/src/access/tests.rs`.
