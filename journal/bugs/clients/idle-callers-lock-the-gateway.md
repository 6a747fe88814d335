# Idle connections locked everyone out of the gateway

**State:** mended
**Cost:** none

## How it showed

An independent test of the guards opened 1,100 connections and sent nothing. No payment was answered until it closed them.

## The cause

Nothing bounded or closed connections, and the limit on open files stayed at 1,024. `tidewater proxy` was the same.

## The fix

Both raise that limit, and keep as many connections as it allows. A new caller then takes the place of the one that has been idle for longest. A timer was rejected, since it would close honest callers' connections when nothing is short.

An independent test found two faults in the first form of this. It took a connection for idle while a large answer was still being sent, and it spoke no HTTP/2. Both are mended.

## The test

`test_idle_connections_keep_nobody_out` and `test_the_gateway_speaks_http2` in `check/gateway`.
