# `verify` refused the gateway's list of receipts with a misleading message

**State:** mended
**Cost:** none

## How it showed

An independent test of the clients gave it the body of `GET /cycles/{id}/receipts`.

## The cause

It read the list as the fields of one receipt.

## The fix

A list of one is verified. Of a longer one it says to verify one at a time.

## The test

`a_receipt_verifies_as_the_api_gives_it`, in `crates/cli/tests/venue.rs`.
