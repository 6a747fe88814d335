# A machine for each validator, before and after

## The problem
At `68054f5` a region that went dark cost 2.6 s, and liars could halt the chain. We then changed [routing](../decisions/076-quiet-validators.md), [the leaders](../decisions/078-complaints.md), [the rate limiter](../decisions/075-one-rate-limiter.md) and
[what a vertex may cite](../decisions/077-bounded-history.md), and judged each in the simulator. This page says what 158 real machines made of it. [Performance](figures-before-protocol-10.md) has our 21 runs, with their commits and commands.

| Cycle p99, ms | `68054f5`, by a review | Now, each seed | Target |
| --- | ---: | --- | ---: |
| `standard` | 777 | 781, 764, 778 | No worse |
| `crash` | 1,311 | 1,274, 1,083 | 1,200 |
| `dark` | 1,974 | 1,480, 1,336 | 1,500 |
| `dark-regions` | 2,583 | 1,570, 1,494, 1,940 | 1,500 |
| Its last 15 s | 2,289 | 1,428, 1,472, 1,478 | 1,300 |
| `split` | 3,614 | 2,601 | 3,000 |
| `all-liars` | 1,386 | 1,900 | 2,400 |
| `pests` | 1,199 | 1,146 | 976 |

The two columns are of different seeds and days, so only large differences mean anything.

## What we know of the misses
- **`crash`** depends on who is left. On seed 101 a round took 155 ms, which is the longest link, since every survivor is needed. Seven such rounds leave p50 at 1,070 for the rest of the run.
- **`dark-regions`** no longer stays slow, but its last 15 s are 300 ms above `dark`'s. The largest venue's own region is gone, so it uploads to another. We have not traced that this is the cause. The run of 1,940 began before the network was ready.
- **`besieged`** gave 2,178 and 1,892, where the simulator at 31 validators gives 1,400. Its onset has a stall of 1.1 s, and the slow path that follows a conviction is our guess. Later its p99 stays near 1,800.
- **`smother`** gave 5,072, with one stall of 4.7 s in which about 16 slots were decided indirectly. On the same seed, with waits that grow while a height is overdue, the stall was 1.8 s and p99 3,436. But the last 15 s went from 2,262 to 3,728.
  Its anchors come at the last moment, and we think that real jitter and loss then leave slots undecided, which the simulator at 31 did not show.
- **`spoil`** keeps p99 at 4.6 s for as long as it has liars left to convict. **`leapfrog`**, which used to halt the chain, costs 2.4 s.
- **`pests`** is [not mended](../decisions/075-one-rate-limiter.md). The pests ran on the venues' own machines and filled most of their cores, so part of it may be the lab's.

## The standbys' clock
[Quiet validators](../decisions/076-quiet-validators.md#what-is-left-of-smother) left open whether a standby should wait two slow rounds or four. We took two, in `f40243a`, and all these runs have it. It has still not been run in overload, and under `crash`
it carries 1% to 5% of the load twice.

## Wrong guesses
- **That 31 simulated validators would predict the liars' figures.** They did for `split` and the dark regions, and were 500 to 3,000 ms too low for `besieged` and `smother`.
- **That large answers were what fills memory after a pause.** With all 150 on one machine, `pause` exceeds the bound of 800 MB, where `68054f5` peaked at 534. That commit added only 256 KiB of later vertices to an answer, and
  today's adds up to 1.5 MiB, so we put the limit back, in `0868cd7`. It made no difference to memory, and p99 was worse on every seed, so the next commits took it out again. The cause is still unknown.

| `pause`, seeds 201, 202 and 203 in turn | Peak MB | Cycle p99, ms |
| --- | --- | --- |
| `39e42fe` | 871, 846, 862 | 3,563, 4,163, 6,801 |
| With the limit | 902, 837, 787 | 6,156, 7,168, 6,897 |

The command is that of [the comparison on one machine](figures-before-protocol-10.md).

## The review's runs of 68054f5
These figures are not our own. The machines and the network were as ours, and each row is one run.

| Workload | What happens | p50 | p99 | Target for p99 | Longest | p99, last 15 s |
| --- | --- | ---: | ---: | ---: | ---: | ---: |
| `standard` | Nothing goes wrong | 663 | **777** | 700 | 818 | 773 |
| `standard` | 1% more lost, 10 ms more jitter, 1% reordered, and disks of 3,000 IOPS | 794 | 931 | | 1,021 | 927 |
| `crash` | 49 are killed | 948 | **1,311** | 1,200 | 1,497 | 1,156 |
| `wipe` | 49 lose their disks, and come back | 707 | 1,181 | 1,500 | 1,382 | 789 |
| | Virginia, Ireland and 11 in Mumbai are killed | 998 | **1,552** | 1,500 | 1,971 | 1,492 |
| As `dark` | 49 at random are cut off, and no connection is closed | 919 | **1,974** | 1,500 | **2,565** | 1,107 |
| As `dark-regions` | Virginia, Ireland and those 11 are cut off in that way, for 22 s | 831 | **2,583** | 1,500 | **4,700** | **2,289** |
| `all-liars` | 49 lie, in eighteen ways | 910 | 1,386 | 2,400 | 1,761 | 1,230 |
| `split` | 49 lie so as to leave leaders' slots undecided | 1,025 | **3,614** | 3,000 | 4,370 | 1,477 |
| `pests` | Strangers and a hostile venue attack the API | 728 | **1,199** | 1.25 × `standard` | 2,298 | 1,328 |
| `standard` | 200,000 tx/s, for 30 s | 723 | **1,095** | 1,000 | 1,176 | 1,104 |
| `standard` | 400,000 tx/s, for 40 s | 796 | **1,485** | 1,000 | 1,560 | 1,485 |

The longest cycle has a target of 2,500 when validators go quiet, and 5,000 under liars. The last 15 s have 1,300 under `dark-regions`, and 1,600 under
liars. [The lab](../../docs/reference/lab.md) prints every figure beside its target.

- No run broke a promise or left a cycle unanswered. But two of the 14 runs ended `could_not_check`, because a venue's machine had not read
  the log in time. One machine was lost for an unknown reason, so six more runs lack its record.
- **`crash` flatters.** A killed process closes its sockets, so everyone knows within a trip. A machine that loses power just goes quiet.
- Two of the 49 wiped validators were not current 30 s after their restart. The target is 15 s.
- Under `pests`, 36 of 640 newcomers were turned away.
- With all 150 on one machine of 32 cores, and that network imitated, p99 was 1,053 under `standard` and 1,544 under `crash`.
