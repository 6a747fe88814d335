# In a stall, "the highest height on offer" was below confirmed receipts

**State:** mended
**Cost:** none

## How it showed
An independent test of the operators' tools found it on real processes. Validators stood at 27, 88, 89 and 89, and venues held receipts of 89. `not_current` named 88, and an export at that height lacked three payments and their ids.

## The cause
The error named the highest of the first `f + 1` answers, and ignored the higher headers that came while the client waited.

## The fix
It names the highest that any validator has shown in that wait, in which all are asked. One that is down, or serves no reads, shows none.

## The test
`a_stall_is_reported_at_the_highest_height…`, in `crates/node/tests/api/setbacks.rs`.
