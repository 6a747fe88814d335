# An empty cycle under a withdrawn id was called committed

**State:** mended
**Cost:** none

## How it showed

`withdraw` said that nothing would ever be paid under an id. `submit` of an empty file under that id then exited with 0, and gave the withdrawal's receipt as its own. Nothing moved either way.

## The cause

A batch counted as another signing of ours if it had the same nonces and transactions. An empty cycle and a withdrawal of a whole id are both one `noop`.

## The fix

A batch whose cycle's digest is zeros is never ours, in both languages. The answer is `superseded`.

## The test

`an_empty_cycle_is_not_paid_by_a_withdrawal_of_its_id`, in `crates/node/tests/api/paying_once.rs` and in `sdk/python/tests/test_ids.py`.
