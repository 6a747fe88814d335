# With 150 validators on one disk, a cycle is no longer always final in under a second

**State:** mended
**Cost:** none

## How it showed
In [the independent check](../../reviews/the-check-at-a7e4c72.md) at `095f1dd`, with all 150 on one idle machine and one disk:

```sh
tidewater-lab generate standard w --seed 7107 --seconds 50 && tidewater-lab run w --out o
```

| Cycle, ms | Median | 99th percentile |
| --- | ---: | ---: |
| As it is, two runs | 824 and 817 | 1,080 and 1,069 |
| The same program with times of birth hidden from it, one run | 699 | 837 |

At `22717e7` one run gave 839 and 1,152. Every cycle was answered. Validators with a disk each were not measured, and should pay less.

## The cause
[A fix for restored copies](copies-pass-for-images.md) makes the watermark anew at every sync. So a round waits for a new file and for its folder, where it waited only for a file that was written over.
Rounds fell from 8.4 a second to 6.8.

## The fix
[Fuses](../../decisions/112-fuses.md): a vertex waits for the log and the folder, and for no new file. That page has the runs.

**One attempt was undone** (`6807f61`). It wrote the watermark over, and at each sync durably renamed one of two files whose names held their own times of birth. That gave a p99 of 846, 849 and 922 ms, beside 1,086 without it.
But an independent check restored two kinds of backup that then passed for the original, and which the watermark and the fuses both catch:

| The backup | Why it passed |
| --- | --- |
| Put back with `rclone sync --track-renames` after a loss of power | The tool gave the two files their old names, since their new lengths had never been synced. On a real Btrfs a backup passed that was 40 vertices behind, and on ext4 without a journal one that was a vertex behind. Ext4 with a journal and XFS caught it. |
| Hard links to those two files, with later copies of the rest | Nothing tied them to the watermark that they were made with. |

The second could be mended. For the first we found only a fourth sync in each round, which was not measured. The tests in `crates/store/tests/store/restores.rs` fail with that attempt.

Two other ways would not do, by reading:

- A second file that is made anew at each sync, and not synced. A loss of power undoes that, and a recent backup then passes.
- Making the next watermark after the vertex is sent. A backup passes if the validator dies in between.

## The test
`a_vertex_waits_for_two_syncs_and_for_no_new_file`, in `crates/store/tests/store/calls.rs`. It counts calls, and times nothing.
It replaces a test that asked for few syncs of the folder, which no design that catches restores can meet.
