# A path that dropped full packets stopped every payment, and nothing said so

**State:** mended
**Cost:** two bytes for each piece of a message, and a new version of the links

## How it showed
A review had nftables drop UDP packets of over 1,280 bytes, as a tunnel does when ICMP is filtered. One payment settled. A cycle of 300 never did, and then nor did
one of a single payment. Empty heights went on, no link ended, `/health` was 200 everywhere, and no alert would have fired.

## The cause
A full packet was always 1,350 bytes. Vertices were smaller, so the links stayed up, while the parcel lane sent its first full piece for ever, with all else behind it.
`/health` asked only whether heights were certified.

## The fix
A link measures its path, and a validator measures how long its batches wait with none being ordered.
[The decision](../../decisions/088-finding-a-paths-size-and-noticing-a-stalled-queue.md) has the options and the figures.

## The test
`crates/transport/src/session/tests/mtu.rs` narrows and widens a path under a live link, and fails with searches turned off. `crates/node/tests/api/health.rs` settles
through a narrow path, and has `/health` fail behind one that only vertices pass. `a_venue_cannot_make_the_queue_look_stalled` is in the queue's tests.
