# `account` once said `current` while two validators of four should have been stopped

**State:** unconfirmed
**Cost:** none yet

## How it showed

One run of `check/surface.sh`, which had been left in the background of a shell that then ended, failed that check. It passed in the foreground, and in the runs of all the checks.

## The likely cause

The kernel continues the stopped processes of a group that has become an orphan, so the chain was probably not stalled. Nothing was kept that shows it.
