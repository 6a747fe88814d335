# One near liar had the command's withdrawal of a large cycle time out at every try

**State:** mended
**Cost:** `--timeout` no longer bounds a whole run, but the wait for each receipt, height or account that it fetches. The liar can still make the run slow

## How it showed

The nearest of four real validators stalled every search of history. `tidewater withdraw` of a paid cycle of 300 batches, with no journal, ended in `unanswered` after its default of 120 s.
A rerun begins at the first batch again. A longer `--timeout` helped, but [the documents](../../../docs/venues/settling.md) say that nothing needs setting.
By arithmetic 49 near liars do the same to 40 batches, or to the repeat of a cycle that took 40 heights.

## The cause

The command had one limit for any number of reads, and near liars can delay each by 0.5 to 3 s. The libraries limit only each read.

## The fix

The time starts again whenever one of those reads has been verified. Each is real progress, so liars cannot prolong a run without end. `Venue::fetched_at` gives a Rust caller the same.
The withdrawal above now lists all 300 batches, in 172 s.

## The test

`a_withdrawal_that_is_still_fetching_receipts_outlasts_its_timeout` in `crates/cli/tests/venue.rs` fails without the fix.
