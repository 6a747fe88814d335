# Old images forked beside a peer that held later heights, and none of their vertices

**State:** mended
**Cost:** availability: a false claim delays a start as silence does, by 2 s; a true certificate whose heights are held back delays it by 30 s, if it is over 16 heights above what `f + 1` peers claim

## How it showed
An independent check, with four validators in memory. Three went back to images from before the chain began. The fourth was linked throughout, and had every height and no vertex, as one has that was catching up.
Nobody lied. The three certified other heights, and then stopped with `diverged`.

## The cause
Only a later vertex of its own told a validator that [its disk was old](bug-A4-late-proof-ignored.md). One peer's claim to more heights was followed up only after a stall, and the three were quicker than that.

## The fix
A starting validator asks for the certificate of any peer that claims over 16 heights more than it and `f + 1` peers have. That peer counts as not yet heard.
If the certificate holds, the validator takes those heights before it signs. It gives up after 30 times `answer_within` with no progress, since it may be needed for the chain to get there.

## The test
`old_images_do_not_contradict_a_peer_that_holds_heights…` in `crates/validator/tests/validator/backups.rs` fails without the fix. The test after it shows the cost. Neither was run on real processes.

## What is left
A lead of 16 heights or fewer, and a peer that links too late or serves nothing for 30 s, are [part of A3](bug-A3-old-backup-forks.md#what-is-left).
