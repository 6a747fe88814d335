# The next core at its gate

[The first runs](both-cores-on-one-machine.md) found the next core slower than the released one. [106](../decisions/106-the-next-core-copies-less.md) has its profile, and runs of each mend.

**The next core is now the quicker overall, and has not passed its gate.** It is level with the released core when all is well, and has about half its median among liars.
It is the slower when its leader dies. It misses its target with all well, and in most runs in which a leader falls.

## 150 real processes
One machine of 32 cores and one disk, with 20 million accounts and 40,000 tx/s. Both cores are one build, and took turns on new seeds. The runs lasted 40 s, where the gate asks for 70, so one fall of a leader decides a p99. Every run passed the lab's checks.

```sh
tidewater-lab generate NAME w --network internet --seconds 40 --seed S    # and --preview core
tidewater-lab run w --out o
```

| Cycle p50 / p99, ms | Seed | Released core | Next core | Its changes of leader | Its target |
| --- | --- | --- | --- | ---: | --- |
| `standard` | 8101 | 910 / 1,420* | 811 / 1,118 | 0 | 850, missed |
| | 8102 | 1,949 / 6,290* | 790 / 986 | 0 | Missed |
| | 8103 | 806 / 994 | 807 / 1,074 | 0 | Missed |
| `crash` | 8104 | 948 / 1,439 | 948 / 1,294 | 0 | 1,400, met |
| | 8105 | 949 / 1,344 | 953 / 1,265 | 0 | Met |
| | 8106 | 955 / 1,820 | 955 / 2,317 | 1 | Missed |
| `liars` | 8107 | 2,470 / 4,330 | 1,188 / 3,307 | 2 | 2,000, or 2,800 if a leader lies: missed |
| | 8108 | 2,460 / 8,250 | 1,433 / 4,279 | 1 | Missed |
| | 8109 | 2,620 / 5,185 | 1,331 / 3,667 | 2 | Missed |

\* The machine waited 64 and 219 s in all for its host's CPUs, so these two say nothing of the released core. Its earlier p99 was 1,016 to 1,137.

| | Released core | Next core |
| --- | --- | --- |
| CPU for a transaction in `standard`, µs | 3.76 to 3.96 | 3.46 to 3.76 |
| Sent in `standard`, kB/s | 1,520, and 3,460 in the worst run | 1,670 to 1,690 |
| Sent in `liars` | 4,850 to 5,650 | 4,100 to 4,510 |

**A leader fell in every run of `liars`, and we do not know whether it was a liar.** The runs did not print that. If liars unseat honest leaders on a full machine, the timers of [108](../decisions/108-ending-a-barren-term-sooner.md) are the first suspect.

These are of the next core alone, a few commits earlier, with the same rules. Seeds 101 and 102 were used in tuning.

| | Seed | Cycle p50 / p99 / longest | Changes of leader | Target |
| --- | --- | --- | ---: | --- |
| `lead-censor` | 7401 | 1,372 / 2,794 / 4,347 | 1 | 2,800, met |
| | 7402 | 1,541 / 2,266 / 3,409 | 0 | Met |
| | 7403 | 1,378 / 2,653 / 4,132 | 1 | Met |
| `hide` | 7501 | 1,283 / 1,636 / 1,700 | 0 | 2,000, met |
| `liars` | 102 | 1,135 / 1,634 / 1,900 | 0 | Met |
| `dark-leader` | 7601 | 944 / 1,918 / 2,420 | 1 | 1,400, missed |
| `standard`, with a wait of 25 s for the host | 101 | 785 / 1,596 / 1,738 | 0 | Missed |
| The same with its data in memory | 101 | 696 / 851 / 891 | 0 | |

The last row syncs nothing, and is only a diagnosis: the shared disk is about all that lies between the next core and its target with all well.

## The simulator
`tidewater-lab measure NAME --seconds 12 --seeds 8001..8004`, at 31 validators. Cycle p99 in ms. † means that a leader fell.

| | Released core | Next core | Target |
| --- | --- | --- | ---: |
| `standard` | 735, 780, 729 | 726, 722, 720 | 800 |
| `standard` at 150, for 10 s, seed 8001 | 742 | 790 | 800 |
| `crash` | 1,133, 1,055, 1,055 | 1,408†, 1,049, 1,449† | 1,300 |
| `dark-leader` | | 1,406†, 1,476†, 1,593† | 1,300 |
| `liars` | 1,314, 1,144, 1,350 | 1,092, 1,114, 1,535† | 1,600 |
| `hide` | | 1,322, 1,310, 1,395 | 1,600 |
| `lead-censor` | | 2,291, 2,812†, 2,238 | 2,600 |

`sim --preview core --validators 4..=31 --seeds 52000..52245` took 7.4 s of CPU for a seed, on a busy machine. No promise of safety broke. Seed 52078 at 30 waited 1.9 s where 1.89 is allowed, and was not traced.

## Not explained
In the simulator at 150 with coded parcels, rounds after a crash of `f` took 200 and 250 ms by turns for 8 s, where 165 is usual. The wait of [107](../decisions/107-a-round-waits-briefly-for-its-anchor.md) has not been ruled out.

## What would gain most
1. A cheaper change of leader, which stops receipts for 1.2 to 1.4 s.
2. Fewer syncs before a vertex.
3. Depth 2, where each validator has a machine.

[Decision 114](../decisions/114-a-term-opens-on-a-quorum.md) has what came of the open questions.
