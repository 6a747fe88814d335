# `paid` called a committed cycle withdrawn

**State:** mended
**Cost:** none

## How it showed

An independent test of the clients sent a `noop` and then a `net`. Both committed, and `paid` said `withdrawn`.

## The cause

Any batch of one `noop` but the last was taken for a withdrawal.

## The fix

A cycle's batches have a number of signing that is never zero, and a withdrawal's is zero. For batches of protocol 9,
the digest of the whole cycle decides.

## The test

`a_batch_of_one_noop_is_not_taken_for_a_withdrawal`, in `crates/node/tests/api`.
