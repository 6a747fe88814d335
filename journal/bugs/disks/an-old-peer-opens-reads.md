# A peer on an old image, beside f liars, made a returning validator serve old reads

**State:** mended
**Cost:** none

## How it showed
In a script with four validators, after [the fix for one that is never cited](../ordering/shunned-serves-no-reads.md). The chain had passed round 60. One validator started on an old image.
A liar, and a peer that had just started on an old image too, answered that they had signed nothing. It was then shown the old rounds, and served reads from round 35.

That is more than `f` faults. But the peer signs nothing, so nothing forks, and before that fix no read was served.

## The cause
A vertex counted as sent after this start if its round was above its author's answer. A peer answers while it is still starting, and on an old image it does not know what it has sent.

## The fix
The vertex must also have the salt of its author's latest challenge, which every peer sends on each new link. So it was signed by the process that answered, or a later one, whatever that found on its disk.

## The test
`nor_does_it_when_a_peer_answers_from_an_old_image`, in `crates/validator/tests/validator/shunning.rs`, fails without the fix.

## What came of it
[A convict's proof](a-convict-believes-an-old-peer.md) and [a wiped validator's floor](a-starting-peer-vouches-for-its-image.md) believed such a peer too, and are mended.
