# A cycle that waited through a `--give-up` returned receipts that were undone

**State:** mended
**Cost:** such a call begins again

## How it showed

Independent tests of the core and of the clients both found it. `submit` exited with 0 and "1000000 ok", while the
chain had 77% of the lines.

## The cause

Each receipt was verified when it came, and never again.

## The fix

Every call that pays, withdraws or reports an id begins again if the client learns of a hand-over that may have undone
a header which it had verified.

## The test

`a_cycle_that_waits_through_a_hand_over_returns_no_receipt_that_was_undone`, in `crates/cli/tests/following`.
