# `cosign review` said "for at most N s", which a stall makes false

**State:** mended
**Cost:** None.

## How it showed

A review of the promises to venues found it.

## The cause

A draft that validators held in time may settle whenever the chain resumes. That is a known limit, which the command did not mention.

## The fix

It says so, beside the deadline.

## The tests

`a_trade_is_cosigned_with_a_draft_that_shows_no_balance_and_no_nonce` in `crates/cli/tests/cli/venue/privacy.rs`.
