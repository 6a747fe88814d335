# A2: One wiped disk beside f liars forked the chain

**State:** mended
**Cost:** availability: when `n = 3f + 1`, a wiped validator waits for as long as `f` peers do not answer it, even if they sign vertices

## How it showed
At 4 and at 10 validators, `f` liars ran the chain with one half of the honest validators. One validator lost its disk, and the liars started afresh
with it and the other half. Nonce 0 got two receipts.

## The cause
A validator that had forgotten waited for `n − f − 1` answers. When `n = 3f + 1` that is `2f`, who can be the liars and `f` who have seen nothing.
The argument for that number counted the validator itself among the `f`.

## The fix
It waits for `2f + 1` at least. At most `f` of those are outside the last quorum that it saw, and at most `f` lie, so one tells it the truth.
At 150 it already waited for 100, and needs 99.

## The test
`crates/validator/tests/validator/lost_disk.rs`, and `a_lost_disk_beside_f_liars` in the model of coming back. Both failed before.
The model's planted error `CountsForgottenPeers` now needs a liar to do harm, so its scene has one.
