# A peer on an old image, beside f liars, made a convict serve old reads

**State:** mended
**Cost:** none

## How it showed
In a script with four validators. The chain had passed round 60, and a convict started again with the first 40 rounds. A liar, a peer that had seen nothing and a peer on an old image
all answered that they had signed nothing. It served reads from those old rounds.

## The cause
[A convict's proof that it was current](R9-convicted-serves-no-reads.md) was an anchor above `2f + 1` answers. A peer on an old image does not know what it has signed.

## The fix
That proof is gone. A convict uses [the proof of one that is never cited](../ordering/shunned-serves-no-reads.md), which counts only vertices that a peer has signed [since its own start](an-old-peer-opens-reads.md). It also needs no liar's answer.

## The test
`a_convict_serves_no_read_that_goes_back`, in `crates/validator/tests/validator/images.rs`. Its last case fails without the fix. The other three replace an earlier test of that name, whose peers sent no challenge, so that the new rule could not have failed it.
