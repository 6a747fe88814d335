# A late health check started a storm of handshakes that did not end

**State:** mended
**Cost:** availability: a validator that returns after failed dials is dialled up to 0.5 s later among four, and up to 4 s among 150 or with 2,000 venues; a dead connection that no trial reaches is kept for 15 to 30 s, and not 2

## How it showed
It [collapsed the national auction](../../measurements/why-the-national-auction-collapsed.md). An independent test of the limits made it small. It had 40 validators, and 400 mostly idle venues on two cores. After one pause of the validators for 4 s, the venues dialled 1,000 to 1,400 times a second for as long as it ran, and the median cycle took 15 to 25 s instead of 0.2.

## The cause
A client closed a connection whose health check had had no answer for 2 s, and that time includes the wait for the venue's own CPU. It then dialled again. A handshake costs many times a check, so the other checks were late too. Four things fed the loop:

- A dial ended when its caller gave up, and a canvass gives up a third of its requests.
- A handshake had only 5 s, and no dial backed off.
- Canvasses had no jitter, and came five times as often while they found no quorum.
- The validator's fresh TLS key was P-384. Verifying it was over an eighth of the venues' CPU.

## The fix
[A budget for dials, and trials](../../decisions/600-a-budget-for-dials.md). A late check goes on. A dial has a task of its own, and its handshake has 15 to 30 s. Canvasses have jitter, and back off to their usual pace. The key is Ed25519. A validator has room for the handshakes of four clients of each venue, as it had for their connections, and not of two.

Checks also no longer keep a dropped client alive, which they would have done for ever beside a few dark validators.

## The test
`crates/client/tests/rude_validators/dials.rs` counts connections on a paused clock. `all_the_clients_of_two_thousand_venues_can_dial_at_once_and_stay_connected` holds the validator's room.

The first case was run again only on a busy machine, where six runs of seven had too little CPU to reach the pause. In the other, dials were back to none within 20 s, and the median cycle took 0.5 s from 30 to 50 s after the pause. Waits rose again at its end, while the venues got one core of their two. That was before trials were made stricter. [On a machine of its own](../../measurements/the-jams-before-and-after.md) the median wait after the pause was 0.2 s in three runs of three, against 18 and 22 s before.
