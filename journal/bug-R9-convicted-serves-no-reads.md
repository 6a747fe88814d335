# R9: A validator that an old disk image led to sign twins served no reads for minutes

**State:** mended
**Cost:** none

## How it showed
A seed of the simulator failed so in [the work that was set aside](work-that-was-set-aside.md). A script shows it with four validators and no liar. One starts from an image that is older than its first vertex, no peer
tells it so, and that vertex then turns up. A minute later it has every height, and serves no reads. It does by round 2,100.

It comes back by itself, as promised. But it was said to count against progress only until its twins are collected, which takes seconds.

## The cause
A validator serves reads once a vertex that it signed since its start is ordered, or a read could go backwards. Nobody cites a convict, and a conviction lasts up to 2,048 rounds, which is two to four minutes.

## The fix
A convict has another proof that it is current: it has ordered an anchor whose round is at or above the latest vertex in `2f + 1` answers to this start's challenge, from peers that had not forgotten.

Reads still do not go back. A quorum had signed above the anchor of any height that was served before this start. At most `f` of those who answered are outside that quorum, and at most `f` lie, so one answer names a later round than that anchor's.

A convict that gets fewer answers waits for its conviction to end, as before. It counts among the `f` meanwhile.

## The test
`one_that_an_old_image_led_to_sign_a_twin_serves_reads_within_a_minute`, in `crates/validator/tests/validator/backups.rs`, fails without the fix. `a_convict_serves_no_read_that_goes_back` fails if `2f` answers will do.
