# The gateway never settled a cycle whose upload outlasted `--timeout`

**State:** mended
**Cost:** none

## How it showed

An independent test of the clients sent a body steadily, over slightly more than the timeout. Every repeat got 504.

## The cause

The time was counted from the request's head.

## The fix

It is counted from when the body has been read, on every route that has one.

## The test

`test_the_timeout_begins_once_the_body_has_arrived` in `check/gateway`.
