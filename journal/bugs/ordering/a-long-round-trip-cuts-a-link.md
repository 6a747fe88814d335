# A link whose round trip takes seconds counts as cut

**State:** mended
**Cost:** A stranger that sends a TLS hello [kept its place among the 640 for 256 s](a-hello-holds-a-place.md).

## How it showed
By reading, while [the wait for a far holder](../mempool/a-far-holder-outlasts-the-wait.md) was mended, and then on real sockets with an imitated round trip of 6 s. The link did not come up.
Progress is promised for any bounded delay. Beside `f` silent liars, `f` validators at such a distance leave batches unordered.

## The cause
A handshake must end within 4 s, and so must the wait for a packet's acknowledgement. Neither grows with failures.

## The fix
A link that ends before it has measured a round trip doubles the next one's timer, up to 64 times. One that has measured it waits for three round trips, if that is longer than the timer.

Doubling a dial's timer would have delayed the end of a partition, since the kernel's own retries back off. So dials overlap: a new one begins after the usual time, and every second one lasts twice as long, every fourth four times, and so on.
The other side does not know who is calling, so it gives the longest time to any caller that has sent a whole hello.

## The tests
`a_link_whose_round_trip_takes_six_seconds_comes_up_and_stays_up` and `a_handshake_that_outlasts_its_timeout_ends_in_a_later_dial`, in `crates/transport`.
