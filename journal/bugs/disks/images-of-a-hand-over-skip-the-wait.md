# Images that were taken during a hand-over skipped the wait, and forked

**State:** mended
**Cost:** After a hand-over that took over a minute, the first start waits up to ten minutes for each of its signers.

## How it showed

An independent test of the fixes to recovery imaged two validators just after `apply`. Restored 66 s later, they went on without the current one, and paid an id again.

## The cause

A start measured the outage from its last vertex, and these had none in their epoch.

## The fix

It then measures from the base, and waits for the hand-over's signers. Images from before a chain's very first start still get only 2 s.

## The test

`images_from_a_hand_over_wait_for_its_silent_signers_and_for_no_others` in `crates/hand-over/tests/hand_over/forks.rs`.
