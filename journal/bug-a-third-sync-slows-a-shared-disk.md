# With 150 validators on one disk, a cycle was no longer always final in under a second

**State:** mended
**Cost:** format: a folder has two more files, and its watermark a second page, though older folders are read as before; availability: a folder that loses one of those files may count as a lost disk; speed: a round still waits for three syncs, and p99 was 846 to 922 ms where one earlier run with two gave 837

## How it showed
In [the independent check](../docs/checks.md) at `095f1dd`, with all 150 on one idle machine and one disk, p99 was 1,080 and 1,069 ms:

```sh
tidewater-lab generate standard w --seed 7107 --seconds 50 && tidewater-lab run w --out o
```

## The cause
[A fix for restored copies](bug-copies-pass-for-images.md) made the watermark anew at every sync. Making a file and freeing the last cost far more than the folder's sync did.
In a program that made only those calls from 150 threads, a round's took 5 to 6 ms at the median with the file written over, 7 to 9 with a rename and a sync of the folder too, and 19 to 33 with a new file.

## The fix
The watermark is written over again, on another page than its time of birth. Then one of two markers is renamed, in turn, and the folder is synced. Only then is the vertex sent.
A marker's name holds its own time of birth, and how far the log was synced. So a backup from before the last sync shows, however it is put back:

| The backup | What shows |
| --- | --- |
| Brings a marker's old name back | That file is born at another time than its name says. |
| Lacks that marker, and leaves the later one in place | That marker is ahead of the watermark. |
| Lacks it, and removes the later one | A marker is missing, though the watermark shows no sync under way. |
| Is made of hard links | The next sync sees them, makes all three files anew, and [disowns the old watermark](bug-copies-without-a-birth-pass.md). |

A loss of power leaves none of these, even if it garbles the note or takes both names of the file that was being renamed. A marker's length changes with its name, so a tool that tracks renames does not take it for the old one.

These are all the runs, in their order. The machine had 32 cores and ext4 with no journal, and was idle before each.

| Cycle, ms | Median | 99th percentile | Longest | Rounds a second |
| --- | ---: | ---: | ---: | ---: |
| `standard`, mended (`6807f61`) | 711 | 846 | 886 | 8.4 |
| `standard`, just before the fix (`6daeed9`) | 735 | **1,086** | 1,198 | 7.8 |
| `crash`, seed 7108, mended | 874 | 1,357 | 1,764 | 6.8 |
| `standard`, mended | 699 | 849 | 956 | 8.5 |
| `standard`, mended | 772 | 922 | 1,021 | 7.2 |

We do not know why the last was slower. Its longest cycle was over a second. `crash` had given 954 and 1,350 at `095f1dd`, so its tail is no better. A file system with a journal, and a disk for each validator, were not measured.

**What would not do,** by reading:

- A marker that is made or renamed with no sync of the folder. A loss of power undoes that, and a recent backup then passes.
- Making the next watermark after the vertex is sent. A backup passes if the validator dies in between.
- One marker alone, with no sync of the watermark. A backup can miss it, and without a journal so can a loss of power, and those two look the same.

## The test
`a_round_makes_no_file`, in `crates/store/tests/store/markers.rs`, fails without the fix. It replaces a test that allowed few syncs of the folder, which none of the safe designs could pass.
The others there guard the table. Each of the fix's rules was taken out in turn, and a test failed. Loss of power was tried only on the simulated disk.

One real validator of a real chain was backed up while it ran, and restored with `cp -a`, `tar`, `rsync --inplace`, `rclone --track-renames` and hard links, in eight ways. It had forgotten each time.
It had not after a kill alone, or when the program before the fix and this one took over each other's folder.
