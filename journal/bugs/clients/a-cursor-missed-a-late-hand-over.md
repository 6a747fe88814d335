# A statement's cursor missed a hand-over that came after its start

**State:** mended
**Cost:** a running `statement --cursor` now stops at any hand-over that gives heights up, as one that starts later does

## How it showed

In an independent check, `statement --cursor --follow` was started while four validators were down, as a supervisor would start it. Its cursor was 839, and the
chain then went on from 411. It never printed the payments at heights 503 and 507, and never said that one which it had printed was given up.

## The cause

The cursor was held against the hand-overs once, at the start, and validators that cannot be reached are no error. After that only the log looked for hand-overs,
and it answers only for the heights that it has itself returned.

## The fix

With a cursor, each new hand-over is crossed by the same rule as at the start.

## The test

`a_cursor_crosses_a_hand_over_that_comes_after_its_statement_has_started` in `crates/cli/tests/following/commands.rs`.
