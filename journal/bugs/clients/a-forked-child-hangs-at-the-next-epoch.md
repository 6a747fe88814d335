# A forked Python child hung at the next change of epoch

**State:** mended
**Cost:** one more dependency, `arc-swap`. Learning an epoch or a page of ancestors copies a list of pointers

## How it showed

An independent test of the clients forked a busy program. Each child made its own client from the parent's `Genesis`. After the next decree, 35 of 1,500 hung for good.

## The cause

A `Chain` kept its epochs and its ancestors under read-write locks. A child inherited a reader that would never leave, so its first write waited for ever, and every later read behind that.

## The fix

Both are replaced whole, atomically, and have no lock. Making a new `Chain` in the child was rejected: it would have to read the parent's hand-overs through the same lock. A lint keeps locks out of `types`. The hook for `exit` no longer uses a `Once`, which a fork could find running.

## The test

`a_child_that_was_forked_beside_busy_readers_follows_a_hand_over` in `crates/types`.
