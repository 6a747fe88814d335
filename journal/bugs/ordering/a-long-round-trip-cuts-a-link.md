# A link whose round trip takes seconds counts as cut

**State:** open
**Cost:** none yet

## How it showed
By reading, while [the wait for a far holder](../mempool/a-far-holder-outlasts-the-wait.md) was mended, and then on real sockets with an imitated round trip of 6 s. The link did not come up.
Progress is promised for any bounded delay. Beside `f` silent liars, `f` validators at such a distance leave batches unordered.

## The cause
A handshake must end within 4 s, and so must the wait for a packet's acknowledgement. Neither grows with failures.

## What is left
All of it, unless the operators raise `handshake_ms` and `link_silence_ms`. No fix was tried. Both could double for a peer whose links keep failing.
But the first also limits what a stranger can hold, and a validator does not know who has dialled until the handshake has ended.

## The test
`a_link_whose_round_trip_takes_six_seconds_comes_up_and_stays_up`, in `crates/transport`, is expected to fail.
