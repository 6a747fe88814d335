# A link that went for a moment let old images fork beside the only peer with the heights

**State:** mended
**Cost:** availability: a start waits its 2 s for a peer that claimed more heights and then lost its link

## How it showed
In memory, with four validators and no liar. Three went back to images. The fourth had the heights and no vertices, and answered their challenges. Its link then went for half a second.
The three certified other heights, and the fourth stopped with `diverged`.

## The cause
[A start](../disks/images-contradict-a-peer-without-vertices.md) asked each peer for its certificate once. And a claim went with its link, so every peer seemed to have been heard.

## The fix
A peer that claims more is asked again each second, and on a new link, until it has shown a certificate. Until then it counts as not heard, linked or not.

## The test
`a_certificate_that_does_not_come_is_asked_for_again`, in `crates/validator/tests/validator/images.rs`, fails without the fix.
