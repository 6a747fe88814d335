# R9: A validator that an old disk image led to sign twins serves no reads for minutes

**State:** open
**Cost:** none

## How it showed
A seed of the simulator failed so in [the work that was set aside](work-that-was-set-aside.md). A script shows it with four validators and no liar. One starts from an image that is older than its first vertex, no peer
tells it so, and that vertex then turns up. A minute later it has every height, and serves no reads. It does by round 2,100.

It comes back by itself, as promised. But it was said to count against progress only until its twins are collected, which takes seconds.

## The cause
A validator serves reads once a vertex that it signed since its start is ordered, or a read could go backwards. Nobody cites a convict, and a conviction lasts up to 2,048 rounds, which is two to four minutes.

## The fix
None was tried. Each rule guards something worse: the first keeps reads from going back, and the second [bounds what twins cost](../docs/protocol.md#bounded-history). Reads would need another proof that the validator is current.
Emptying the data folder after restoring an image avoids the twins, as it avoids [A3](bug-A3-old-backup-forks.md).

## The test
`backups::one_that_an_old_image_led_to_sign_a_twin_serves_reads_within_a_minute`, in `crates/validator/tests`, is expected to fail.
