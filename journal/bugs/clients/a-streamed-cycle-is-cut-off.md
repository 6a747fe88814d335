# A cycle that was streamed over HTTP/2 was cut off

**State:** mended
**Cost:** a connection may buffer 1 MiB for each of its streams, where it had that for all

## How it showed

An independent test of the books and the files in `deploy/` sent 200,000 lines from a pipe with Go's client, so that each was a frame. In 4 uploads of 20 the gateway hung up with `ENHANCE_YOUR_CALM`.

## The cause

h2 charges each unread frame of under 256 bytes to a budget of half the connection's window. That was about 2,300 lines.

## The fix

The connection's window is now the largest that there is, so a stream's own holds the caller back first, even at a byte a frame. h2 still ends a connection after 100 frames that are empty and not the last, which it has no setting for.

## The test

`test_a_cycle_may_come_over_http2_a_byte_at_a_time` in `check/gateway`.
