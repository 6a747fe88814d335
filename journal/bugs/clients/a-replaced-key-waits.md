# A submit with a replaced key waits out its timeout

**State:** open
**Cost:** none yet

## How it showed

In [an independent check](../../reviews/the-check-at-97e22ac3.md) it ended as `unanswered`, with the advice to run it again. Nothing is paid twice.

## The cause

A delivery takes no refusal of the key as final.

## What was tried

A canvass at the timeout, to see whether a quorum refuses the key. The test still failed, probably because a test chain serves strangers. The client could instead hold its key against the newest charter.

## The test

`a_venue_whose_key_has_been_replaced_is_told_so` in `crates/cli`, which is expected to fail.
