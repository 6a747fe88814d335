# Both cores, and the release, with 150 validators on one machine

**The question.** Did witnesses, ripe checkpoints, the search for a packet's size and the client's window slow the main job? And where does the next core stand on real processes?

All runs had 150 validators, 20 million accounts and 40,000 tx/s, on an otherwise idle virtual machine with 32 cores of an AMD EPYC and one disk. `a7e4c72` and the new program took turns, with the same three new seeds. The runs lasted 40 s, so a p99 rests on a few cycles. The lab's cycles are unordered, which is no longer a venue's default. No run broke a promise or left a line unanswered.

```sh
tidewater-lab generate NAME w --network internet --seconds 40 --seed S    # and --preview core
tidewater-lab run w --out o
```

| `standard`, seeds 9101 to 9103 | Cycle p50, ms | p99 | CPU, µs a transaction | Sent, kB/s |
| --- | --- | --- | --- | --- |
| `a7e4c72` | 821, 879, 785 | 1,731, 1,141, 1,039 | 3.42, 3.54, 3.37 | 1,420 to 1,480 |
| `41bf70a` | 849, 814, 781 | 1,078, 1,079, 1,016 | 3.63, 3.57, 3.51 | 1,460 to 1,500 |
| `41bf70a`, next core | 985, 982, 895 | 1,518, 1,256, 1,128 | 4.06, 4.19, 4.13 | 2,880 to 3,020 |

The machine waited for its host's CPUs during seed 9101, for about a minute in all on each side.

| `crash`, seeds 9201 to 9203 | Cycle p50, ms | p99 | CPU, µs a transaction | Sent, kB/s |
| --- | --- | --- | --- | --- |
| `a7e4c72` | 953, 940, 942 | 1,256, 1,290, 1,411 | 3.09, 3.16, 3.20 | 1,760 to 1,820 |
| `3dc8f5e` | 956, 948, 945 | 1,561, 1,315, 1,379 | 3.34, 3.31, 3.20 | 1,750 to 1,810 |
| `3dc8f5e`, next core | 976, 965, 983 | 1,169, 1,122, 1,239 | 3.48, 3.47, 3.50 | 2,330 to 2,440 |

The next core's leader stayed up in all three. Peak memory was about 500 MB in every run.

With 49 liars, on seeds 9301 to 9303, the machine's CPUs were close to full. `liars` is a mix that is aimed at each core in its own way.

| | Cycle p50, ms | p99 | Committed, tx/s | Changes of leader |
| --- | --- | --- | --- | --- |
| `a7e4c72`, `liars` | 1,565, 2,480, 1,475 | 4,959, 4,951, 3,583 | 37,300 to 39,800 | |
| `8610943`, next core, `liars` | 2,409, 2,671, 1,444 | 4,647, 9,260, 3,018 | 30,900 to 39,300 | 0, 3, 0 |
| `8610943`, next core, `lead-censor` | 1,863, 2,039, 1,862 | 6,194, 14,246, 8,097 | 27,700 to 36,700 | 3, 5, 3 |

## What it shows
- **The released core's wait has not measurably changed.** Each median p99 lies within `a7e4c72`'s range, though one `crash` run was worse than any of those. CPU for a transaction rose by 0 to 8% on the same seed, and we have not found which change did that.
- **The next core is slower when all is well,** by 110 to 440 ms at p99, with 16% more CPU and twice the traffic. Its target is 850.
- **It is quicker with 49 crashed,** by 140 to 390 ms, if its leader is not among them. Its target is 1,400.
- **Among liars it is far from its targets** of 2,000 with an honest leader and 2,800 with a lying one, and no better than the released core. We have no profile. The first suspect is the standbys' copies, which [tripled the load in the simulator](../reviews/liars-of-the-next-core.md).
