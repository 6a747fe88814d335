# One false report made a fork's repair erase the shared history from archives

**State:** mended
**Cost:** A report has some hundreds of certificates more. If the kept side's only reporter lies, an archive needs a peer or `--shared-to`.

## How it showed

An independent test of the operator's tools gave the kept side's report one landmark, at height 0. Both archives were on the lost side, and were cut back to there.

## The cause

Landmarks were bare digests, and one at the epoch's start was taken to mean that its reporter held everything since.

## The fix

They are certified headers, from every report of the kept side. They count only if a shared one and a contradicting one lie as close together as true ones do, which is a 32nd of their distance from the base. An archive with `archive_from_height` was also taken for a pruning validator here, and no longer is.

## The test

`an_archive_drops_no_shared_history_on_landmarks_that_a_liar_has_thinned` in `crates/hand-over/tests/hand_over/forks.rs`.
