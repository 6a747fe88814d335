# One venue's small slices stalled every validator for seconds

**State:** mended
**Cost:** memory: a digest for each slice that waits

## How it showed
In an independent test of the ledger, a venue parked 16,000 batches whose `after` was unused. It then sent 64,000 nets of one trade, each marked as slice 0 of 1. Every execution thread took about 9 s, and another venue's payments waited 6.7 and 9.1 s. Without the mark the nets took 0.3 s.

## The cause
Each ordered batch is looked for among those that wait. A slice does not show the key of its link, so `Early::holds` went through every link of the venue. No weight counted that.

## The fix
The room keeps the digests of its slices in a set. No outcome changes.

## The test
`finding_a_slice_takes_no_work_for_each_batch_that_waits`, in `crates/ledger/src/gathering/early.rs`.

In the first case each execution thread now took 0.6 s, as it does without the mark.
