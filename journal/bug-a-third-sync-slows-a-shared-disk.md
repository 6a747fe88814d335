# With 150 validators on one disk, a cycle is no longer always final in under a second

**State:** open
**Cost:** none yet

## How it showed
In [the independent check](../docs/checks.md) at `095f1dd`, with all 150 on one idle machine and one disk:

```sh
tidewater-lab generate standard w --seed 7107 --seconds 50 && tidewater-lab run w --out o
```

| Cycle, ms | Median | 99th percentile |
| --- | ---: | ---: |
| As it is, two runs | 824 and 817 | 1,080 and 1,069 |
| The same program with times of birth hidden from it, one run | 699 | 837 |

Every cycle was answered. Validators with a disk each were not measured, and should pay less.

## The cause
[A fix for restored copies](bug-copies-pass-for-images.md) makes the watermark anew at every sync. So a round waits for a new file and for its folder, where it waited only for a file that was written over.
Rounds fell from 8.4 a second to 6.8.

## The fix
None yet. The earlier fix stays, since without it a backup of the last 32 syncs can undo a receipt. Two ways are left to try:

- Write the watermark over as before, and make a second file anew at each sync without syncing it. A restored copy would show in that file, unless power had been lost too.
- Make and sync the next watermark after a vertex has been sent, so that the next vertex waits only for a write over it.

## The test
`few_rounds_wait_for_a_sync_of_the_folder`, in `crates/store/tests/store/folder.rs`, is expected to fail. It counts the folder's syncs, and times nothing.
