# A right clock was taken for a fast one, and two slow clocks paid late

**State:** mended
**Cost:** [a fast clock](one-fast-clock-stops-deadlines.md) keeps out the batches whose deadlines it has passed, even if its error was known

## How it showed
An independent test of [confirmations](../../decisions/174-confirmations.md) paused two machines of five with their clocks, for as long as a third had been fast before it was put right. A cycle was paid 15 s after its cut-off. A slow link did the same, by up to 4 s.

## The cause
A confirmer discounted a peer's clock if it led by as much as when a majority last agreed. The same lead had come about in another way.

## The fix
No clock is discounted.

## The test
`a_fast_clock_that_is_put_right_lets_no_late_draft_past_two_paused_machines`, in `crates/validator/tests/validator/clocks.rs`, with an error as long as the pause.
