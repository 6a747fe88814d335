# An empty disk ends a cold start's wait for its validator

**State:** open
**Cost:** none yet

## How it showed

An independent test of [the cold start's rule](../../decisions/580-a-cold-start-fails-closed.md) put two validators of four back on images. A third had been down, and the fourth, which had signed the receipt, came back with an empty folder. They forked within a second, with no signal. Had the fourth stayed switched off, they would have waited. Among 13, five images forked beside three empty disks.

With at most `f` images and liars, no number of lost disks forks the chain.

## The cause

A start counts every answer, also one that says that the peer has forgotten.

## Why it is not mended

The three see the same bytes and messages as after a power cut that cost one disk. We first called it a limit for that reason, since such a restart is promised to resume by itself. A review refused the proof: the start could ask its operators, who know whether a disk was restored.

The fix to try is one line. In `update_waits`, count a present peer in `Challenges::lost_disks` as missing. It was not built, since every restart of all that loses one disk among fewer than 13 would then wait for operators. That narrows the promise further than has been agreed.

## The test

`images_ask_their_operators_if_the_current_validator_comes_back_with_an_empty_disk` in `crates/validator/tests/validator/images.rs` is expected to fail.
