# Older venues' commands refused to name an admitted venue

**State:** mended
**Cost:** none

## How it showed

An independent test of the operator's tools admitted a venue. `cosign draft`, `mandate`, `nonce` and `statement` all
refused its number.

## The cause

The number was checked before any validator was asked for hand-overs.

## The fix

For a number that it does not know, each command asks first, as do `index` and `Venue::draft`.

## The test

`older_venues_can_name_one_that_was_admitted_since`, in `crates/cli/tests/venue`.
