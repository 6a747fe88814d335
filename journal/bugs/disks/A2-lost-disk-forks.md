# A2: One wiped disk beside f liars forked the chain

**State:** mended
**Cost:** availability: when `n = 3f + 1`, a wiped validator waits for as long as `f` peers neither answer it nor sign vertices

## How it showed
At 4 and at 10 validators, `f` liars ran the chain with one half of the honest validators. One validator lost its disk, and the liars started afresh
with it and the other half. Nonce 0 got two receipts.

## The cause
A validator that had forgotten waited for `n − f − 1` answers. When `n = 3f + 1` that is `2f`, who can be the liars and `f` who have seen nothing.
The argument for that number counted the validator itself among the `f`.

## The fix
It waits for `2f + 1` at least. At most `f` of those are outside the last quorum that it saw, and at most `f` lie, so one tells it the truth.
At 150 it already waited for 100, and needs 99. A peer [that is still starting](a-starting-peer-vouches-for-its-image.md) does not count.

That let `f` liars keep a wiped validator out for ever while the chain went on, by signing vertices and never answering. So a vertex counts as its author's answer if it
cites `f + 1` vertices that were sent after their authors had answered. One of those is honest, so it was signed after this start, and an honest author's is above all that it signed before.

## The test
`crates/validator/tests/validator/lost_disk.rs`, and `a_lost_disk_beside_f_liars` in the model of coming back. Both failed before.
The model's planted error `CountsForgottenPeers` now needs a liar to do harm, so its scene has one.
