# `grant_capped` called an open id withdrawn

**State:** mended
**Cost:** none

## How it showed

An independent test of the clients let its lifetime end in a stall. It said `superseded`, and the id committed later.

## The cause

Every answer with no receipt became `superseded`.

## The fix

An expiry is `expired`.

## The test

`a_grant_that_has_expired_is_not_called_withdrawn`, in `crates/node/tests/api`.
