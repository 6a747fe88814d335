# One dropped challenge kept a validator that is never cited from serving reads

**State:** mended
**Cost:** a challenge of a few bytes each second to a linked peer that has not answered, or has forgotten

## How it showed
In a script with four validators. One started again and was never cited. A liar answered with a far round, and an honest peer dropped its challenge, as one does that has used up its budget. The validator signed over 50 rounds, and served no read.

## The cause
[Its proof](../ordering/shunned-serves-no-reads.md) needs the answers and the challenges of `f + 1` honest peers. Once it was cleared to sign, a validator sent its challenge only on a new link.

## The fix
It repeats its challenge each second, on every link, until the peer has answered that it has not forgotten. So a [late proof that its disk is old](A4-late-proof-ignored.md) is not lost that way either.

## The test
`a_peer_that_dropped_the_challenge…` and `a_challenge_is_repeated…`, in `crates/validator/tests/validator/images.rs`, fail without the fix.
