# Hanging up on the gateway could cancel a whole request

**State:** mended
**Cost:** none

## How it showed

An independent test of the clients sent 30 whole requests, and closed each connection at once. As few as 5 were paid.

## The cause

The server saw the end of the stream first, and dropped the handler before it had detached its work.

## The fix

The gateway serves half-closed connections.

## The test

`test_a_whole_request_is_carried_out_though_its_caller_hangs_up_at_once` in `check/gateway`.
