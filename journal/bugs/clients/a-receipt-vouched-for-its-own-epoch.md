# By a slow clock, a given-up receipt vouched for its own epoch

**State:** mended
**Cost:** none

## How it showed

In an independent check, a hand-over gave up a payment, and all four validators ran again. The venue's clock was slow, and stood within 2 s before that receipt's time.
`submit` said that the cycle was finished, and exited with 0. It was unpaid.

## The cause

A header that was stamped just now confirms its epoch, so the client asks for no hand-overs. The journal's own receipt counted as one.

## The fix

A client that is in doubt asks before it verifies a journal's receipt. A liar can still show such a header to [a client with so slow a clock](../../../docs/venues/settling.md).

## The test

`a_journals_receipt_that_seems_new_does_not_vouch_for_its_own_epoch` in `crates/cli/tests/following/client.rs`.
