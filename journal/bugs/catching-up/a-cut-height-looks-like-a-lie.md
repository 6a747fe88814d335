# An honest validator's log could end inside a height, which looked like a lie

**State:** mended
**Cost:** none

## How it showed
An independent check attacked [the writing of heights in pieces](../api/unread-heights-outweigh-the-pool.md). A reader took the first piece of a height of 20 MB in binary, and the validator then no longer held that height.
The response ended as a whole one does, inside a frame. By reading, Python's client then avoids that validator as a liar, for a minute at first and up to an hour, and the checker calls the response malformed. Nobody accepts the height.

It takes a height that is pruned meanwhile, one that has left the cache before the store has it, or a reader that is still on it when the response's time is up.

## The cause
A stream ended in the same way whatever had stopped its writer. That was right while each chunk was a whole frame.

## The fix
A stream that stops inside a frame fails, as a page in JSON already did. Its reader sees a broken response, and asks again. `curl` reported that by HTTP/1.1 and by HTTP/2.

## The test
`a_response_fails_if_its_height_is_gone_between_two_pieces`, in `crates/node/tests/api/bounds.rs`, fails without the fix. `a_stream_whose_time_runs_out_fails_only_inside_a_frame` is in `crates/api/src/extract.rs`.
