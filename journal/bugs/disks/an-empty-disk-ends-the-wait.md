# An empty disk ends a cold start's wait for its validator

**State:** open
**Cost:** After an outage of over a minute, a restart of all that loses over `f / 4` disks waits for its operators.

## How it showed

An independent test of [the cold start's rule](../../decisions/580-a-cold-start-fails-closed.md) put two validators of four back on images. A third had been down, and the fourth, which had signed the receipt, came back with an empty folder. They forked within a second, with no signal. Had the fourth stayed switched off, they would have waited. Among 13, five images forked beside three empty disks.

With at most `f` images and liars, no number of lost disks forks the chain.

## The cause

A start counted every answer, also one that says that the peer has forgotten.

## The fix, for images of a minute or more

A present peer whose last answer shows a lost disk now counts as silent, if the start's own last vertex is over a minute old. An image seems to have been down for as long as its age. The first sketch used the set that a new link clears, so that a peer that relinked would have ended the wait.

## What is left

Younger images, or images that keep their old clocks, still sign. They see the same bytes, messages and times as after a quick restart of all that cost one disk. That is within `f` faults, and is promised to resume by itself. The fork takes over `f` images, and the loss of every current disk, so the receipt's data is gone whatever the start does.

We first called the whole a limit for that reason. A review refused the proof: the start could ask its operators, who know whether a disk was restored. Dropping `follows_outage` from that line in `update_waits` does so. Every quick restart of all that loses one disk among fewer than 13 would then wait for operators, which we judged the worse of the two.

An independent test of the fix showed that images from before an epoch's first start sign too, at any age. They hold no vertex of the peer, so its answer is the same as that of any validator that is starting. The answer would have to say that its memory is lost, which the links of the last release cannot. After a hand-over, a signer that lacks the base would show it. That is left to try.

## The tests

In `crates/validator/tests/validator/images.rs`, `images_ask_their_operators_if_the_current_validator_comes_back_with_an_empty_disk` shows the fix, and `a_restart_of_all_that_loses_a_disk_needs_its_operators_only_after_a_long_outage` its price. `images_of_under_a_minute_ask_their_operators_beside_an_empty_disk` and `images_from_before_the_first_start_ask_their_operators_beside_an_empty_disk` are expected to fail.
