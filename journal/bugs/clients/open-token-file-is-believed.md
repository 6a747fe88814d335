# The gateway believed a token's file that anyone could write

**State:** mended
**Cost:** a token's file of mode 644 must be given 600 or 440

## How it showed

An independent test of the guards made the file first, as another user, with the token `a`, and paid with it.

## The cause

Neither the file's owner, nor its mode, nor the token's length was checked.

## The fix

The gateway refuses to start unless the file is its user's or root's, has a mode that a key file may have, and holds 8 characters or more.

## The test

`test_a_token_that_others_can_know_stops_the_start` in `check/gateway`.
