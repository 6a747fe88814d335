# Old images forked beside a peer that held later heights, and none of their vertices

**State:** mended
**Cost:** availability: a start waits up to 2 s for heights that any peer claims; a true certificate whose heights are held back delays it by 30 s, if it is over 16 heights above its own; one that far behind catches up before it is cleared to sign

## How it showed
An independent check, with four validators in memory. Three went back to images from before the chain began. The fourth was linked throughout, and had every height and no vertex, as one has that was catching up.
Nobody lied. The three certified other heights, and then stopped with `diverged`.

## The cause
Only a later vertex of its own told a validator that [its disk was old](A4-late-proof-ignored.md). One peer's claim to more heights was followed up only after a stall, and the three were quicker than that.

## The fix
A starting validator asks for the certificate of any peer that claims more heights than it has, and fetches them at once. Until it has them that peer counts as not yet heard, so it is waited for like a silent one.
If the certificate is over 16 heights above its own, the wait goes on until 30 times `answer_within` has brought no progress. It must end, since the chain may need this validator to get there.

## The test
The two `old_images_do_not_contradict_a_peer…` in `crates/validator/tests/validator/backups.rs` fail without the fix. The test after them shows the cost. These cases were not run on real processes, though [ordinary restarts were](../../reviews/attacking-starts.md).

## What is left
A peer that does not serve its heights in that time is [as good as out of reach](A3-old-backup-forks.md#what-is-left).
