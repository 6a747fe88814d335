# After UDP had been blocked, a machine that was reset was not dialled for minutes

**State:** mended
**Cost:** one TCP probe a second on a link that follows a failed one, until its round trip is measured

## How it showed
An independent test of the core dropped a validator's UDP for 140 s, and then reset its machine. The chain needed it, and waited 118 s more.

## The cause
Each link that ends unmeasured doubles the next one's patience, up to 256 s, in case the peer is far away. Nobody dials a peer that has a link. Nothing is written on the link's TCP connection, so the reset went unnoticed.

## The fix
Such a link's connection has TCP keep-alives until the link works. It ends on a reset, or after a silence of 4 s or three times what its handshake took. Taking the whole link's patience from the handshake was simpler, but a path can be much slower for UDP than for TCP.

## The test
`a_link_that_follows_failed_ones_has_its_connection_probed_until_it_works`, in `crates/transport/src/tests`. A reset that closes nothing needs root, so that was tried only by hand.
