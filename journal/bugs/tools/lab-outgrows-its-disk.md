# On a busy machine, a run of the lab took more disk than `--disk-mb`

**State:** mended
**Cost:** a run whose history does not fit its disk makes more checkpoints

## How it showed
`disk::a_run_whose_history_is_too_large_prunes_it_and_fits_with_its_export` failed twice in CI on a busy machine, with 98 and 102 MiB against 90. It passed on an idle one.

## The cause
The lab's forecast, and not the validators or the export. Nothing is pruned before a checkpoint, so the lab halves both of the genesis's intervals until the log between two checkpoints fits.
It stopped as soon as *either* was short enough: here at 256 heights and 500,000 transactions, for a trace of 326,000. So everything hung on the heights, which it took to come at the network's pace.
A busy machine makes fewer and larger heights of the same trace. At five a second, height 256 never came, and nothing was pruned.

## The fix
Only `checkpoint_transactions` is now trusted to bound the transactions between two checkpoints, and each interval is halved for as long as it lasts 10 s.
A run that needs this at all aims at half of its room, since standbys on a busy machine send batches again, and those are logged too.

The test's run, with every validator stopped by `SIGSTOP` for a part of the time, one run each:

| Stopped | Heights a second | Before, MiB | After, MiB |
| --- | --- | --- | --- |
| Never | 9 | 77 | 78 |
| 150 ms in 200 | 4 to 5 | 135 | 83 |
| 300 ms in 350 | 2 | | 110 |

The last shows what no interval can do. The last 32 rounds are never pruned, and there they hold 15 s of the trace. [The lab's page](../../../docs/reference/lab.md) says that its forecast has this limit.

## The test
`a_run_that_was_fitted_still_fits_when_a_busy_machine_slows_its_rounds`, in `crates/lab/src/run/disk.rs`. The test that failed is unchanged.
