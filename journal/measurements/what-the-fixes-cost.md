# What the fixes cost at full size

[The index of bugs](../bugs) has each fix's own cost. This page has their sum, against `34ef07c`.

All 150 validators ran on one otherwise idle machine of 32 cores, with 20 million accounts, 40,000 transactions a second and the delays of `world`. The old and the new code took turns,
three times each, and these are all the runs, in their order. Times are in ms.

```sh
tidewater-lab generate NAME w --seed SEED --seconds S && tidewater-lab run w --out o
```

| | | `34ef07c` | With the fixes | Their commit |
| --- | --- | --- | --- | --- |
| `standard`, seed 7107, 50 s | Cycle p50 | 717, 698, 708 | 709, 733, 697 | `5a7c6b3` |
| | p99 | 1,487, 829, 848 | 848, 913, 848 | |
| | CPU, µs a transaction | 3.5, 3.6, 3.5 | 3.6, 3.6, 3.3 | |
| `crash`, seed 7108, 50 s | Cycle p50 | 880, 884, 868 | 889, 887, 878 | `5a7c6b3` |
| | p99 | 1,056, 1,403, 1,157 | **1,665, 1,356, 1,197** | |
| `standard` again | Cycle p50 | 723, 779, 713 | 718, 708, 720 | `fcec25e` |
| | p99 | 1,676, 916, 852 | 901, 855, 837 | |
| `crash` again | Cycle p50 | 879, 874, 874 | 881, 881, 883 | `fcec25e` |
| | p99 | 1,413, 1,361, 1,322 | **1,664, 1,389, 1,424** | |
| `standard`, a third time | Cycle p50 | 717, 685, 694 | 688, 709, 701 | `c82a018` |
| | p99 | 1,494, 833, 830 | 824, 862, 839 | |
| | CPU, µs a transaction | 3.5, 3.3, 3.3 | 3.4, 3.4, 3.6 | |
| `crash`, a third time | Cycle p50 | 873, 872, 878 | 880, 876, 878 | `c82a018` |
| | p99 | 1,222, 1,364, 1,301 | **1,637, 1,211, 1,052** | |
| `standard`, a fourth time | Cycle p50 | 696, 688, 693 | 714, 692, 698 | `a334aa4` |
| | p99 | 1,525, 821, 828 | 872, 826, 835 | |
| | CPU, µs a transaction | 3.5, 3.5, 3.5 | 3.5, 3.5, 3.5 | |
| `crash`, a fourth time | Cycle p50 | 891, 876, 873 | 878, 873, 883 | `a334aa4` |
| | p99 | 1,429, 1,435, 1,521 | 1,216, 1,213, 1,451 | |
| `pause`, seed 7103, 60 s | Cycle p99 | 5,675, 5,568, 3,724 | 4,961, 3,473, 4,340 | `82e11b6` |
| | Slowest to be current, s | 54, never, 67 | 25, 10, 24 | |
| | Peak MB, while timed | 766, 1,018, 780 | 546, 500, 560 | |
| | Within 800 MB to the end | Yes, no, no | Yes, yes, yes | |
| `spoil`, seed 7106, 60 s | Cycle p99 | 7,711, 4,743, 4,861 | 5,996, 4,590, 5,052 | `6efc28a` |
| | Longest cycle | 8,183, 6,171, 5,349 | 6,700, **10,492**, 5,365 | |
| `pause` again | Cycle p99 | 5,519, 7,858, 2,510 | 2,550, 2,644, 3,025 | `ef2fae6` |
| | Slowest to be current, s | 25, 64, never | 13.8, 13.7, 15.03 | |
| | Peak MB, while timed | 774, 902, 869 | 501, 501, 509 | |
| | Within 800 MB to the end | No, no, no | Yes, yes, yes | |
| `spoil` again | Cycle p50 | 2,947, 2,542, 2,562 | 2,869, 2,769, 2,685 | `ef2fae6` |
| | p99 | 6,738, 4,701, 6,013 | 5,322, 4,993, 5,553 | |
| | Longest cycle | 7,369, 5,056, 7,755 | 7,011, **10,655**, 6,737 | |
| `liars`, seed 7105, 60 s | Cycle p50 | 1,316, none, 5,948 | 4,925, 4,907, 5,300 | `75a5e16` |
| | p99 | 10,371, none, 33,241 | 12,110, 12,991, 12,204 | |
| | Longest cycle | 12,430, none, 39,392 | 15,946, 20,753, 16,007 | |
| | Peak MB, while timed | 522, none, 655 | 629, 616, 577 | |
| `pause`, a third time | Cycle p99 | 5,606, 5,266, 6,809 | 4,276, 4,191, 3,265 | `845f7fb` |
| | Slowest to be current, s | Never, never, never | 18.5, 24.2, 13.5 | |
| | Peak MB, while timed | 936, 840, 972 | 501, 501, 501 | |

- **With all well, no cost showed** up to `a334aa4`. [A later fix has one](#a-third-sync-in-each-round).
- **`crash` varies too much at its tail to show a cost.** The median of its p99 went from 1,157 to 1,356, from 1,361 to 1,424, from 1,301 to 1,211, and from 1,435 to 1,216. It was slower in six pairs of twelve. Three of the earlier runs passed 1,600, which the old code never did.
- **`pause` no longer passes the bound on memory,** and everyone comes back. At `ef2fae6` one run of three missed the target of 15 s for that, by 25 ms, and at `845f7fb` two did, by up to 9 s. Its p99 was higher too. [Runs side by side with `97d446f`](slower-or-busier.md) showed no slowdown.
- **`spoil` is no better, and its two longest cycles are the new code's.** [That bug is open](../bugs/ordering/C5-waits-over-six-seconds.md).
- **`liars` at the full rate is too much for one machine,** with either code. The old code had both the best run and the worst, and one that was ended after 150 s with no verdict.

No run that ended left a line unanswered, or broke a promise of safety.

## A third sync in each round

At `095f1dd` the watermark [is made anew at every sync](../bugs/disks/copies-pass-for-images.md). These are all the lab's runs at that commit, in their order, on a machine of 32 cores with one virtual disk and ext4.
The old code did not run beside them. The first two shared the machine with a chain of 13 validators at 400 tx/s.

| | Cycle p50 | p99 | Longest | Rounds a second | CPU, µs a transaction | Peak MB |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| `standard`, seed 7107, 50 s | 824 | **1,080** | 1,244 | 6.8 | 3.5 | 437 |
| `crash`, seed 7108, 50 s | 954 | 1,350 | 1,449 | 5.6 | 3.4 | 436 |
| `standard`, with the watermark written over | 699 | 837 | 908 | 8.4 | 3.5 | 438 |
| `pause`, seed 7103, 60 s | 883 | 4,164 | 4,932 | 5.8 | 3.9 | 457 |
| `standard` again, as it is | 817 | **1,069** | 1,213 | 6.8 | 3.5 | 435 |
| `wipe`, seed 23502, 60 s | 1,373 | 3,441 | 3,955 | 4.7 | 4.4 | 460 |

**That fix adds about 120 ms at the median and 240 at p99, and so breaks [the promise of a second](../bugs/disks/a-third-sync-slows-a-shared-disk.md) on this machine.** It stays, since without it a restored backup can undo a receipt.
The third run had the same programs, and a preloaded `statx` that hides times of birth. A test chain then writes its watermark over, with no new file and no sync of the folder. Its figures are those of the earlier commits.
Here 150 validators make files on one file system. A validator with a disk of its own probably pays less, but that was not measured.
`crash`, `pause` and `wipe` had no such run beside them, so their share of the cost is not known.

A cheaper design had a p99 of 846 to 922 ms, and [was undone](../bugs/disks/a-third-sync-slows-a-shared-disk.md#the-fix) because two kinds of restored backup passed it. So this cost stands.
