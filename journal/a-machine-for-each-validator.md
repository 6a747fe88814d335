# A machine for each validator, before and after

## The problem
At `68054f5` a region that went dark cost 2.6 s, and liars could halt the chain. We then changed [routing](quiet-validators.md), [the leaders](complaints.md), [the rate limiter](one-rate-limiter.md) and
[what a vertex may cite](bounded-history.md), and judged each in the simulator. This page says what 158 real machines made of it. [Our first 21 runs](#our-runs-before-late-certificates) are below, and so is [what a second series showed](#with-late-certificates).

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
- **`pests`** is [not mended](one-rate-limiter.md). The pests ran on the venues' own machines and filled most of their cores, so part of it may be the lab's.

## The standbys' clock
[Quiet validators](quiet-validators.md#what-is-left-of-smother) left open whether a standby should wait two slow rounds or four. We took two, in `f40243a`, and all these runs have it. It has still not been run in overload, and under `crash`
it carries 1% to 5% of the load twice.

## Wrong guesses
- **That 31 simulated validators would predict the liars' figures.** They did for `split` and the dark regions, and were 500 to 3,000 ms too low for `besieged` and `smother`.
- **That large answers were what fills memory after a pause.** With all 150 on one machine, `pause` exceeds the bound of 800 MB, where `68054f5` peaked at 534. That commit added only 256 KiB of later vertices to an answer, and
  today's adds up to 1.5 MiB, so we put the limit back, in `0868cd7`. It made no difference to memory, and p99 was worse on every seed, so the next commits took it out again. The causes were [found later](coming-back-quietly.md).

| `pause`, seeds 201, 202 and 203 in turn | Peak MB | Cycle p99, ms |
| --- | --- | --- |
| `39e42fe` | 871, 846, 862 | 3,563, 4,163, 6,801 |
| With the limit | 902, 837, 787 | 6,156, 7,168, 6,897 |

The command is that of [the comparison on one machine](#on-one-machine-before-late-certificates).

## With late certificates
We ran the same machines again after [late certificates](late-certificates.md), [the changes to standbys](the-venues-share-of-a-slow-cycle.md) and [the mends for catching up](coming-back-quietly.md).
[Performance](../docs/performance.md#a-machine-for-each-validator) has all 14 runs, with their commit and commands. The seeds and the day differ from the first series, so we cannot say which change gained what.

| Cycle p99, ms | First series | Second | Target |
| --- | --- | --- | ---: |
| `standard` | 781, 764, 778 | 772, 761 | No worse than 777 |
| `crash` | 1,274, 1,083 | 1,142, 1,117 | 1,200 |
| `dark` | 1,480, 1,336 | 1,491, 1,457 | 1,500 |
| `dark-regions` | 1,570, 1,494, 1,940 | 1,482, 1,451 | 1,500 |
| Its last 15 s | 1,428, 1,472, 1,478 | **1,385, 1,363** | 1,300 |
| `besieged` | 2,178, 1,892 | **2,042** | 1,600 |
| `smother` | 5,072, 3,436 | **2,283** | 1,600 |
| `pests`, over `standard` | 1.47 | 1.02 | 1.25 |

- **`dark` and `dark-regions` meet their target with under 50 ms to spare.** Their slowest cycles are due within 2 s of the cut.
- **The last 15 s of `dark-regions`** are set by the two largest venues, whose own regions are gone. Of each run's slowest cycles, all that were due after 25 s are theirs. They upload to another region, and we held them to CUBIC as the target asks.
  The libraries ask for BBR by default, which [halved such waits at ten times the load](a-million-a-second.md#slow-start). We did not run this row with it.
- **`besieged`** has its twelve slowest cycles in the first 0.7 s of the attack, and its longest stall was 1.4 s. After that the large venues wait about 1,750, of which a far standby takes 600 in the simulator.
- **`smother`** has its sixteen slowest in the first 3.6 s. In the simulator about 750 ms of such a cycle go to a carrier's decoy, and the rest to rounds that lying leaders drag. Its last 15 s are at 1,536.
  [Parcels that the venue signs](quiet-validators.md) were quicker here, at five times the bandwidth.
- **Most of what `pests` cost may have been the lab's.** With machines of their own, and with the API at a low priority, they cost 2%. We changed both at once.

## Our runs before late certificates
The machines and the commands were those of [the second series](../docs/performance.md#a-machine-for-each-validator), with one execution thread throughout.

| Workload | Seed | Code | p50 | p99 | Target for p99 | Longest | p99, last 15 s | CPU, µs/tx | Peak MB | Duplicate share |
| --- | --- | --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| `standard` | 101 | A | 668 | **781** | 700 | 889 | 775 | 5.1 | 433 | 0.004 |
| `standard` | 102 | A | 665 | **764** | 700 | 800 | 764 | 5.1 | 426 | 0.001 |
| `standard` | 103‡ | C | 667 | **778** | 700 | 801 | 768 | 5.2 | 596 | 0.003 |
| `crash` | 101 | A | 1,020 | **1,274** | 1,200 | 1,467 | 1,232 | 4.4 | 434 | 0.049 |
| `crash` | 102 | A | 921 | 1,083 | 1,200 | 1,108 | 1,093 | 4.5 | 433 | 0.013 |
| `dark` | 101 | A | 952 | 1,480 | 1,500 | 1,975 | 1,172 | 3.7 | 433 | 0.047 |
| `dark` | 102 | A | 926 | 1,336 | 1,500 | 1,440 | 1,097 | 3.8 | 434 | 0.035 |
| `dark-regions` | 101 | A | 1,002 | **1,570** | 1,500 | 1,969 | **1,428** | 3.8 | 432 | 0.065 |
| `dark-regions` | 102 | A | 1,027 | 1,494 | 1,500 | 1,833 | **1,472** | 3.7 | 434 | 0.059 |
| `dark-regions` | 103†‡ | C | 1,022 | **1,940** | 1,500 | 2,118 | **1,478** | 3.7 | 434 | 0.051 |
| `wipe` | 101 | A | 730 | 1,179 | 1,500 | 1,255 | 1,119 | 5.8 | 435 | 0.036 |
| `wipe` | 102 | C | 788 | 1,161 | 1,500 | 1,254 | 1,184 | 6.2 | 479 | 0.019 |
| `besieged` | 101 | A | 925 | **2,178** | 1,600 | 2,544 | **1,844** | 6.3 | 443 | 0.009 |
| `besieged` | 102† | B | 987 | **1,892** | 1,600 | 2,052 | **1,778** | 6.8 | 442 | 0.018 |
| `smother` | 101 | A | 1,272 | **5,072** | 1,600 | **5,277** | **2,262** | 5.7 | 435 | 0.253 |
| `smother` | 101 | B | 1,503 | **3,436** | 1,600 | 4,462 | **3,728** | 7.3 | 434 | 0.241 |
| `pests` | 101 | A | 736 | **1,146** | 976 | 1,745 | 1,228 | 7.3 | 451 | 0.040 |
| `split` | 101 | B | 1,000 | 2,601 | 3,000 | 2,917 | 1,290 | 5.7 | 435 | 0.073 |
| `all-liars` | 103 | C | 973 | 1,900 | 2,400 | 2,096 | 1,373 | 7.5 | 435 | 0.035 |
| `spoil` | 101 | B | 2,164 | **4,649** | 2,400 | 4,969 | **4,793** | 6.8 | 435 | 0.062 |
| `leapfrog` | 101† | B | 869 | **2,404** | 2,400 | 2,634 | **2,533** | 6.3 | 439 | 0.050 |

Code A is that of `f40243a`, built just before a rebase. B adds [the mends for four halts](halting-it-again.md) (`a76a325`, `b71fdda` and `a6fb4a5`). C is `39e42fe`, which also has
[fewer tuning numbers](pruning-the-defences.md). The longest cycle has a target of 2,500 when validators go quiet, and 5,000 under liars. The last 15 s have 1,300 under `dark-regions`, and 1,600 under liars.

- No run broke a promise or left a cycle unanswered.
- † One machine was lost with its records, so these runs ended `could_not_check`. ‡ These began before the network was ready, because that machine was missing or had just been replaced.
- The slowest of 49 wiped validators was current after 12.5 s on one seed, and after **24.1 s** on the other, where all the rest took 12.1 s or less. The target is 15 s.
- The target for `pests` is 1.25 times `standard`, and it took 1.47 times. **Ten of 160 newcomers with a key** did not get a height within 3 s.

### On one machine, before late certificates
A quiet machine of 32 cores ran `68054f5` and the code of that day in turn, on seeds 201, 202 and 203, with that network imitated. That code is that of `b71fdda`, but without the pruning and with
an earlier form of its wait for votes. The command is `generate NAME w --seconds 36 --network internet --seed S`, and then `run w`.

| Cycle p99 | `68054f5` | Then |
| --- | --- | --- |
| `standard` | 1,697, 957, 874 | 874, 869, 870 |
| `crash` | 1,209, 1,208, 1,344 | **1,438, 1,398, 1,407** |
| `pause`: 49 stop, and later go on | 3,188, 2,417, 2,956 | **6,975, 3,098, 3,644** |
| Peak MB under `pause` | 526, 513, 534 | **872, 846,** 764 |

The host was noisiest during the first pair. CPU for a transaction is the same within noise under `standard` and `crash`, at 3.0 to 3.7 µs. `crash` and `pause` are worse in every pair, and two runs of `pause` failed the lab's bound of
800 MB. `39e42fe` failed it in three runs of three, at 846 to 871 MB, with a p99 of 3,563 to 6,801. [Five causes have since been found and removed](coming-back-quietly.md), at 64 validators. **These runs have not been repeated.**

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
liars. [The lab](../docs/lab.md#the-report) prints every figure beside its target.

- No run broke a promise or left a cycle unanswered. But two of the 14 runs ended `could_not_check`, because a venue's machine had not read
  the log in time. One machine was lost for an unknown reason, so six more runs lack its record.
- **`crash` flatters.** A killed process closes its sockets, so everyone knows within a trip. A machine that loses power just goes quiet.
- Two of the 49 wiped validators were not current 30 s after their restart. The target is 15 s.
- Under `pests`, 36 of 640 newcomers were turned away.
- With all 150 on one machine of 32 cores, and that network imitated, p99 was 1,053 under `standard` and 1,544 under `crash`.
