# Three disk images of four forked the chain in 3 s

**State:** mended
**Cost:** availability: a restart of all, or a first start, waits for its operators if over a quarter of `f` of those that were present stay silent

## How it showed

An independent test of the known limits rolled three validators of four back to exact images, and left the fourth down. With the default settings they signed after 2 s. A confirmed payment was gone, its id paid another payee, and both receipts verified. Images that were two minutes old did the same after 603 s.

## The cause

The start failed open. Its waits for silent peers were timers, chosen by the age that the validator's own clock gave its disk.

## The fix

[A cold start awaits the peers that its disk shows were present](../../decisions/580-a-cold-start-fails-closed.md), with no timer. `/health`, the metric `tidewater_peer_awaited` and the alert `StartAwaitsPeer` name them.

The wait for a hand-over's signers also read their seats in the epoch that had ended as seats of the new one. It now goes by their keys.

## The tests

In `crates/validator/tests/validator`: `images_of_any_age_wait_for_a_current_validator_however_late_it_starts`, `images_from_before_the_first_start_wait_for_every_validator` and `old_images_that_nobody_corrects_contradict_no_receipt`. In the simulator, `a_quorum_of_old_images_waits_for_the_current_disks`.
