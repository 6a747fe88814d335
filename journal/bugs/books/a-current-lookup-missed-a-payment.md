# With a lagging replica, a `current` lookup missed a paid payment

**State:** mended
**Cost:** None.

## How it showed

An independent test of the books gave a gateway a URL with a primary and a lagging replica. 8 of 24 lookups had `"current": true`, and lacked a payment that had its receipt.

## The cause

One connection was seen to have reached the present, and any of eight then answered.

## The fix

The job that answers checks that its own connection has the present's height. While it has not, the question is put again.

## The tests

`a_lookup_is_current_only_if_the_connection_that_answers_has_the_present` in `crates/cli/tests/cli/following/lookups.rs`.
