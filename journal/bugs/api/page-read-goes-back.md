# A binary read of a page went back after a restart

**State:** mended
**Cost:** none

## How it showed

An independent test of the fixes read height 76 and then 24 from one validator, with `as=page`.

## The cause

[A fix for statements in a stall](../books/statement-fails-in-a-stall.md) served that read before the validator had rejoined.

## The fix

A proof of any height is given only to a caller that asks for one, by `stale=true`. The client does so only to learn keepers.

## The test

`test_a_read_of_a_page_never_goes_back` in `check/guards`.
