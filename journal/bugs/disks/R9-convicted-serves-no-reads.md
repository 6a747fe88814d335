# R9: A validator that an old disk image led to sign twins served no reads for minutes

**State:** mended
**Cost:** none

## How it showed
A seed of the simulator failed so in [the work that was set aside](../../set-aside/README.md). A script shows it with four validators and no liar. One starts from an image that is older than its first vertex, no peer
tells it so, and that vertex then turns up. A minute later it has every height, and serves no reads. It does by round 2,100.

It comes back by itself, as promised. But it was said to count against progress only until its twins are collected, which takes seconds.

## The cause
A validator serves reads once a vertex that it signed since its start is ordered, or a read could go backwards. Nobody cites a convict, and a conviction lasts up to 2,048 rounds, which is two to four minutes.

## The fix
A convict has another proof that it is current: [an anchor that was signed after this start](../ordering/shunned-serves-no-reads.md).

At first the proof was an anchor above `2f + 1` answers to its challenge, but [a peer on an old image misled that](a-convict-believes-an-old-peer.md).

## The test
`one_that_an_old_image_led_to_sign_a_twin_serves_reads_within_a_minute`, in `crates/validator/tests/validator/backups.rs`, fails without the fix. `a_convict_serves_no_read_that_goes_back`, in `images.rs`, guards the other side.
