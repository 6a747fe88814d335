# A run of the lab exceeds `--disk-mb` when its rounds are slow

**State:** open
**Cost:** none yet

## How it showed
`a_run_whose_history_is_too_large…` failed once in CI, at a load of about 160 on 32 cores. It took 139 MB, where 94 are allowed. That run's folders were not kept.

## The cause
Probably slow rounds. The same workload takes 80 MB, even on one core. With rounds of 400 or 700 ms it took 125 to 131 MB in four runs of four.

A validator prunes only below a checkpoint that is 64 heights old, which is then most of the run. Standbys also carry about a fifth of the batches twice. The lab's forecast leaves out the first, and allows only a fixed slack for the second.

## The fix
None yet. No forecast knows how busy the machine will be, so the lab would have to watch its folder, and stop a run that outgrows it.

## The test
`a_run_fits_its_disk_although_its_rounds_are_slow`, in `crates/lab/tests/processes/disk.rs`, is expected to fail.
