# A checkpoint that only the log needed was put together beside the state

**State:** mended
**Cost:** none

## How it showed
[An independent check](../../reviews/attacking-the-catching-up.md) read [the fix that downloads such a checkpoint](../catching-up/a-certificate-that-cannot-be-used.md). It held two decoded copies of the profiles for a moment,
which [the bound on memory](../api/D3-quota-memory.md) does not allow for. No validator was seen to pass its bound.

## The cause
To learn that every piece was in, execution built the whole state, and then dropped it.

## The fix
It only asks whether every piece is in.

## The test
`a_checkpoint_that_only_the_log_needs_is_not_put_together`, in `finality/execution.rs` of `tidewater-validator`, counts what is allocated, and fails without the fix.
