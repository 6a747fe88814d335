# Validators that had yet to reach a height were taken to have pruned it

**State:** mended
**Cost:** the refusal of a lookup has a new field

## How it showed

An independent check had validators answer lookups as ones do that are behind the caller. `draft`, for an id that had just been used, ended in `used_before`.
That is final, and says that the receipt is gone. It was only still to come.

## The cause

A lookup said `not_held` both of a height that was pruned and of a `min_height` that was not reached within 3 s. Both libraries take that word from `n − f` validators to mean the first.
Rust's `draft` and `conclude` also took it so when it was the answer to a read of the state, where it can only mean the second.

## The fix

A validator that is behind adds `"behind": true` to its refusal of a lookup, so the client goes on asking. A first fix said `not_ready`, and `.ci/api` rightly refused a 503 for a height that the caller chose. Rust turns `not_held` into `used_before` only if it is the answer to a question about history.

## The test

`validators_that_have_yet_to_reach_a_height_are_not_taken_to_have_pruned_it` in `crates/node/tests/api/paying_once.rs`. Python's is `test_validators_that_are_behind…` in `test_ids.py`. Both fail without the fix.
