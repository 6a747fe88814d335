# The gateway answered 500 to a suspended venue

**State:** mended
**Cost:** none

## How it showed

An independent test read an account through the gateway of a suspended venue. It got 500, which the manual says to repeat.

## The cause

Any code without a listed status was a 500.

## The fix

A refused key is a 403, and [only listed codes are 5xx](../../decisions/261-a-refusal-asks-about-its-id.md).

## The test

`only_what_may_pass_is_a_server_error`, in `crates/cli/src/gateway/reply.rs`.
