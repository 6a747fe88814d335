# An honest validator took batches, and answered with an empty body

**State:** mended
**Cost:** a party can pass its share of open requests by one piece of each response to a submission

## How it showed
In a stall of ten minutes under load, an independent check got status 200 and no reply to 30 binary submissions. Each batch is promised one. No answer was wrong.

## The cause
Each piece of a streamed response is charged to its caller. If the caller had used up its share since the batches were taken, the stream just ended.

## The fix
A reply is sent all the same, and counts against the caller's next requests. The stream makes no further piece until that one has gone, so what is left unread stays bounded.

## The test
`a_batch_that_was_taken_gets_its_reply_though_its_caller_has_since_used_up_its_share`, in `crates/node/tests/api/bounds.rs`. The stall itself was not run again.
