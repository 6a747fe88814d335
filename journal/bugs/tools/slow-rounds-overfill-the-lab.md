# A run of the lab exceeds `--disk-mb` when its rounds are slow

**State:** mended
**Cost:** such a run ends with no verdict

## How it showed
`a_run_whose_history_is_too_large…` failed once in CI, at a load of about 160 on 32 cores. It took 139 MB, where 94 are allowed. That run's folders were not kept.

## The cause
Probably slow rounds. The same workload takes 80 MB, even on one core. With rounds of 400 or 700 ms it took 125 to 131 MB in four runs of four.

A validator prunes only below a checkpoint that is 64 heights old, which is then most of the run. Standbys also carry about a fifth of the batches twice. The lab's forecast leaves out the first, and allows only a fixed slack for the second.

## The fix
No forecast knows how busy the machine will be, so a run on one machine watches its folder and its export, and stops before it outgrows the limit. The first test [still needs a machine that keeps up](the-lab-sees-its-disk-too-late.md).

## The test
`a_run_fits_its_disk_although_its_rounds_are_slow` in `crates/lab/tests/processes/disk.rs`.
