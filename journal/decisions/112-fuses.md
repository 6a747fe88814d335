# A sync blows a fuse

**State:** in force
**Area:** disks
**Decision:** Each sync of the log names an empty file that was made beforehand, and destroys the one before. A vertex waits for two syncs, where it waited for three and a new file.
**Cost:** A third sync still follows each vertex, off its path. Disks with no times of birth keep the old way, so there are still two.

## The problem
With 150 validators on one disk, `standard` had a p99 of 986 to 1,118 ms, and [851 with its data in memory](../measurements/the-next-core-at-its-gate.md).
A vertex waited for the log, then for [a new watermark, and then for the folder](../bugs/disks/a-third-sync-slows-a-shared-disk.md). A commit takes five rounds, and pays that in each.

## The limit is two
A restore can put back any bytes and names, but no file that was destroyed. So between logging a vertex and sending it, a file must be durably destroyed.
If that shared a sync with the vertex, a loss of power could keep the one and lose the other. That looks just like a restored backup, and can come to every validator at once.

## The options
[`sync_costs MODE 150 40`](../designs/sync_costs.c) makes only the calls, in 150 folders, with 128 KiB every 115 ms. The disk was ext4 without a journal, and the machine was busy. There were two runs of each.

| Mode | What a vertex waits for after the log | Wait p50, ms | p99 | Kernel time, µs | |
| --- | --- | --- | --- | --- | --- |
| `log` | Nothing | 1.8, 2.0 | 12, 59 | 247, 264 | The floor. It notices nothing. |
| `over` | The watermark, written over | 4.0, 3.9 | 17, 17 | 366, 361 | It misses restores. |
| `three` | A new watermark, and the folder | 8.5, 10.8 | 31, 38 | 783, 714 | As released |
| `beside` | The folder. A second thread makes the watermark meanwhile. | 6.0, 5.2 | 21, 22 | 844, 792 | No change of format |
| **`token`** | The folder. A fuse is made after each vertex. | **4.1, 3.6** | 19, 17 | 940, 866 | Chosen |
| `pool` | The same, with 32 made at once | 3.4, 3.9 | 17, 17 | 513, 573 | One round in 32 would queue behind 32 syncs. |

Not waiting for the folder would reach the floor. But after a loss of power, damage to the last write would then pass for a torn tail. That weakens a promise, so it was not built.

## 150 real processes
One quiet machine of 32 cores and one disk. [One build](../designs/rate_trials_1.patch) had the old ways behind a variable, and they took turns.

```sh
tidewater-lab generate standard w --network internet --seconds 35 --preview core --seed S
scripts/rate_run.py target/release w 0
```

| Cycle p50 / p99, ms | Seed 9100 | 9101 | 9102 | The log's thread, ns for a transaction |
| --- | --- | --- | --- | --- |
| Three syncs, and ChaCha20 | 886 / 1,477* | 830 / 1,158 | 810 / 1,037 | 189 to 277 |
| Three syncs, and AES-GCM | | | 791 / 1,037 | 301 |
| **Fuses, and AES-GCM** | 797 / 966 | 776 / 1,007* | 805 / 1,011 | 163 to 170 |

\* The machine waited 41 and 31 s for its host's CPUs, during this run and those that followed it.

**The target of 850 is missed.** The gain is 26 to 150 ms on the two comparable seeds, where we had guessed 200.
The ordering threads take 17 of the 32 cores, and the cipher made no difference there that we could measure. Their profile at 64 validators is flat: the kernel 28%, signatures 16%, allocation 6%, the cipher 4%.
Building curve25519-dalek for AVX-512 would save a real chain 0.01 of a core, by the study's figures, and these runs nothing. It needs a flag for the whole build, and was left out.

[Three diagnoses](../designs/rate_trials_2.patch) followed, on seed 9101 for 27 s, one run each:

| | Cycle p50 / p99, ms | Rounds a second |
| --- | --- | ---: |
| Only the log is synced. The machine waited 60 s for its host. | 782 / 1,025 | 7.9 |
| The log is written every 15 ms, ahead of its sync | 789 / 1,025 | 7.8 |
| The data is in memory | 832 / 990 | 7.0 |

**So the disk no longer seems to be the limit,** and the one run of 851 had misled us. Rounds a second differ more between runs than between these ways. Where the lot places the leader is our guess, and was not tested.

## What the first design lacked
[The study of the hardware's limits](../reviews/findings/roofline.md) called these files tokens.
- **Empty files are all alike,** and those of one start share a time of birth, since that moves in steps of milliseconds. A restore that tracks renames would give a surviving one the name of a destroyed one.
  The study proposed inode numbers, but some file systems change those at each mount, and every validator would forget. Neighbouring fuses differ in length instead, which takes no block.
- **It noted the watermark only at a start.** A backup that was written over earlier segments alone would have passed. So it is made anew for each segment.
- **It synced the folder twice in a round.** Making a fuse two rounds ahead lets one sync serve both.

## Tests
`no_mix_of_old_and_new_files_passes_with_an_old_vertex` puts back each file from one of several rounds. Hard links from the very sync in which a validator crashed used to pass for an image, and are now caught.
