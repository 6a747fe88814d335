# A cycle was paid after its cut-off when a minority of machines had been paused

**State:** mended
**Cost:** protocol 11. A batch with a deadline needs [a majority's acknowledgements](../../decisions/152-a-minority-of-clocks-decides-nothing.md)

## How it showed
An independent test paused two machines of four for 25 s, with their clocks, while the others were down. A cycle that was first signed 15 s after its cut-off was then paid, 3 times of 3.

## The cause
The paused validators heard no majority, and stamped by their own clocks. Their `f + 1` timely acknowledgements were enough.

## The fix
A parcel with a deadline needs timely acknowledgements from a majority, on both cores and with coded parcels.

## The test
`a_draft_that_is_first_sent_late_does_not_settle_after_a_minority_was_paused`, in `crates/validator/tests/validator/drafts.rs`.
The test of one fast clock beside a dead validator of four demanded a payment in what is the same run. It now demands that payments go on, and that a draft settles once the fourth is back.
