# Coded parcels go to the nearest first, and whole batches have a relay

**State:** superseded by [230](230-one-core.md)
**Area:** mempool
**Decision:** Coding is the data plane to keep. The pieces that a stripe needs go to the venue's nearest validators, and the lot holds spares. A stripe is ordered on 45% of the acknowledgements, within a budget. A validator relays whole batches.
**Cost:** Liars around a venue can cost it one timeout in ten minutes, which gives back about half of the lot's gain under `besieged`. There are two shapes of repair, and 64 MiB more of buffers.

## The problem
[100](100-coded-parcels.md) left no winner. Coding won among liars and under overload, and lost with all well, under `censor`, and for no known reason under `crash`. It had never run on 150 real processes. It also refused `POST /v1/batches`, which released programs use.

## The first comparison on 150 real processes
One quiet machine of 32 cores ran both planes in turn on the next core, with 20 million accounts and 40,000 tx/s. Coding had the lower threshold (below), and drew every carrier by lot. The first leader was kept from among the liars. The runs lasted 25 s, so a p99 is about the fourth longest cycle. All passed the lab's checks.

```sh
tidewater-lab generate NAME w --network internet --seconds 25 --seed S --preview core    # and core,parcels
tidewater-lab run w --out o
```

| Cycle p50 / p99, ms | Seed | Standbys | Coded, all by lot | Cores in use | Sent, kB/s |
| --- | --- | --- | --- | --- | --- |
| `standard` | 4211 | 839 / 988 | 824 / 1,067 | 19.9, 23.5 | 1,580, 3,440 |
| | 4212 | 828 / 1,007 | 857 / 1,143 | 20.3, 23.7 | 1,590, 3,470 |
| | 4213 | 769 / 1,002 | 944 / 1,377 | 21.2, 22.0 | 1,680, 3,440 |
| `crash` | 4221 | 956 / 1,358 | 1,045 / 1,445 | 16.3, 18.0 | 1,850, 2,990 |
| | 4222 | 955 / 2,079† | 1,023 / 1,412 | 16.1, 17.5 | 1,810, 3,000 |
| | 4223 | 979 / 1,277 | 1,038 / 1,318 | 16.3, 17.6 | 1,880, 3,100 |
| `besieged` | 4231 | 1,466 / 2,517 | 1,366 / 1,943 | 26.2, 26.9 | 4,540, 5,750 |
| | 4232 | 1,478 / 2,877† | 1,237 / 1,632 | 25.3, 26.1 | 4,430, 5,490 |
| | 4233 | 1,229 / 2,118 | 1,240 / 1,719 | 25.3, 25.9 | 3,810, 5,630 |
| `censor` | 4241 | 841 / 1,421 | 946 / 1,283 | 23.6, 24.4 | 1,940, 3,550 |
| | 4242 | 946 / 1,520 | 889 / 1,244 | 22.2, 24.6 | 1,950, 3,580 |
| | 4243 | 835 / 1,282 | 916 / 1,297 | 23.2, 23.6 | 2,000, 3,470 |

† A leader fell. Each plane has its own chain id, and so its own leader, whose place moves a median by up to 100 ms.

So coding won by 0.4 s or more under `besieged`, and lost by 80 to 370 ms with all well. That is the case that matters most, so we changed the design before choosing.

## Each change by itself
Cycle p50 / p99 in simulated ms, by `measure NAME --preview core,parcels`.

**A lower threshold.** With `2f + 1`, a stripe waits for the last honest validator once `f` abstain. On 67 of 150, a repair has 17 pieces and not 49, so each holder sends three times as much. A token bucket in the ordering state bounds that, and a hostile venue that drains it only puts the others back on `2f + 1`. A venue's acknowledgements in a vertex also went from four to eight, since the largest cycle has five stripes.
At 64 validators, on seeds 201 and 202:

| | Standbys | Coded | The gap in [100](100-coded-parcels.md) |
| --- | --- | --- | --- |
| `standard` | 642 / 741, 641 / 725 | 651 / 780, 650 / 781 | +43 / +185 |
| `crash` | 924 / 1,720†, 902 / 1,053 | 984 / 2,100†, 948 / 1,155 | +74 / +334 |
| `censor` | 693 / 1,074, 677 / 1,063 | 698 / 867, 681 / 841 | +105 / +266 |
| `besieged` | 979 / 1,936, 993 / 1,877 | 1,026 / 1,368, 1,017 / 1,317 | +71 / −440 |

**The nearest first.** A lot costs a healthy chain a second hop across the world, 2.5 times the bytes, and a decoding of every stripe at every validator. We weighed these on paper:

| Way | Why not, or why |
| --- | --- |
| Only the nearest `k`, and the lot after a timeout | Every venue would pay a timeout when faults begin, which is 5% of a minute's cycles. |
| The nearest `k` and the whole lot at once | A quarter more traffic still, on a machine that is short of CPU. |
| The nearest `k` at once, and `k + 5` by lot as spares | Built. Against faults at random the nearest are as good as a lot. Liars that surround a venue win about every other draw of a large stripe, so it then goes back to the lot. |

The first `k` pieces are the stripe itself, so nobody decodes. At 31 validators a validator's traffic fell from 25 Mbit/s to 12, where standbys need 10, and its ordering thread from 5% of a core to 3.
The design warns that liars can feed a carrier to keep it from forwarding. So a spare is only put off, for eight heights.

**Short pieces no longer ride with a vertex.** That cost 29 ms, and one carrier now sends where seven did.

**A window that begins small.** A venue's began at 24 MiB. Among ten real validators on a very busy machine, one cycle of a million then stood in the links ahead of everyone's pieces: other venues waited 2.7 s, or 7 s with a slow disk, against 1.0 with standbys.
It now begins at 2 MiB. Doubling it, as TCP's slow start does, overshot in a test and queued over 1.2 s. So each answer moves it to what would have made that answer 0.4 s slower than a lone stripe's, as in FAST TCP.

## The second comparison
The same method, with all those changes. Rounds a second are in brackets, since they show where the leader was.

| Cycle p50 / p99, ms | Seed | Standbys | Coded | Cores in use | Sent, kB/s |
| --- | --- | --- | --- | --- | --- |
| `standard` | 4251 | 803 / 1,208 (7.5) | 11,736 / 48,655* | 22.8, 13.8 | 1,640, 1,300 |
| | 4252 | 874 / 1,129 (6.6) | 812 / 1,068 (7.4) | 20.2, 21.6 | 1,570, 1,720 |
| | 4253 | 794 / 1,012 (7.7) | 855 / 1,100 (6.7) | 21.6, 20.9 | 1,660, 1,580 |
| `crash` | 4221 to 4223 | As above | 2,511 / 6,723*, 986 / 1,304, 989 / 1,246 | 17.2, 16.7 | 1,790, 1,840 |
| `besieged` | 4231 to 4233 | As above | 6,406 / 19,928*, 1,500 / 2,473, 1,362 / 1,961 | 26.4, 26.1 | 5,650, 4,920 |
| `censor` | 4241 to 4243 | As above | 896 / 1,275, 898 / 1,299, 886 / 1,309 | 23.4 to 24.4 | 2,150 to 2,240 |
| `standard`, venues with 10 Mbit/s | 4280 | 871 / 1,318 | 896 / 1,552 | 22.3, 21.3 | 1,710, 1,800 |

\* The machine waited 2,500 s in all for its host's CPUs in the five minutes that held these three, and at most 11 s in any other turn. We take them to say nothing of the design, but standbys were not tried in such a spell.

| One run each | Standbys | Coded |
| --- | --- | --- |
| `overload --rate 25000 --seconds 30`, 13 validators on one core: committed a second while behind | 90,000 to 148,000, and then a long tail | 81,000 to 171,000 |
| Its longest wait, and the small venues' p50 / p99, in s | 75, and 5.2 / 7.9 | 45, and 2.4 / 4.0 |
| One ordered cycle of a million, at 150: its wait in s | 58 | 16 |
| The longest of 20 payments that its venue sent meanwhile, and the p99 of all cycles | 1.1, and 1.05 | 2.3, and 2.1 |

**We keep coding.** It is level with all well and under `crash`, in wait, CPU and traffic. It is a little ahead under `censor` and `besieged`, and well ahead under overload and for a huge cycle. It is behind for a large cycle on a thin uplink, and in what a huge cycle costs the others on one machine.

## What is still missed
- **`besieged` is 0.7 to 1.2 s behind `crash`,** where the aim is 0.2. With the lot alone it was 0.2 to 0.5. Its slowest cycles took about a timeout more than the rest. Two untried mends are more spares, and a venue that turns to the lot at its first slow answer.
- **A payment waits 2.3 s beside a million,** where the aim is 1.5. The window allows 0.4 s of queue, and on one machine the rounds slow down too.
- **A committee whose uplinks are the limit carries a fifth less.** With 10 Mbit/s among seven, the simulator's `overload` committed 27,600 a second against 34,000, since every spare then goes. Small venues had a p99 of 1.1 s against 3.3. Where execution is the limit, among 13, 91% of the capacity committed, and they had 1.2 s against 6.4.
- **`pests` doubled the p99** among seven real validators on a very busy machine, to 1.7 s.
- **A hostile venue breaks the simulator's bound on memory.** `measure flood+clog+pests --validators 13 --seconds 12 --rate 10000 --seeds 1..3 --preview core,parcels` holds 91 and 92 MB, where about 86 are allowed. By arithmetic one venue may take 64 MiB of the queue, the pool and the served stripes.
- **No run has had a limit of 1 GiB on resident memory.** With no limit, seven real validators with 20 million accounts peaked at 459 MB beside two liars, every pest and `overload --rate 20000`, and small venues had a p99 of 1.2 s. An earlier run had 13 validators with 20 million accounts under `prlimit --data` of 1 GiB, with four liars, every pest and `overload`. We stopped it after 150 s, while it was checking only 260 receipts. That limit probably ended the validators: it counts what the allocator has only reserved, which is 800 MB when 70 are resident. The run needs a cgroup.
- **Under `hide`, a cycle took a timeout more** in three of six simulated runs at ten validators, with pipelined rounds. We suspect spares that liars have fed.
- **About half of the validator's own tests fail on this plane.** Many are of the standbys' rules. We have not sorted the rest.

## The slow rounds under `crash`
They were not the data plane's. On the seed that showed them, rounds took 212 and 238 ms by turns until round 71, and then 165 on average. A doubt lasts 64 rounds, and round 1 is judged in round 7.
So by all signs the leader had doubted an honest validator whose first vertex was missed while the links came up. With `f` down that validator is needed for every quorum, and the leader waits `T/12` before it takes a doubted parent. The leader no longer waits when nobody else can come. No real run showed it, since their crashes come after those rounds.

## Whole batches
| Way | Why not, or why |
| --- | --- |
| Refuse them, and point to the gateway | It breaks every program that follows the released API. |
| Each batch is a parcel, named by its digest | Copies would merge, but a venue gets eight acknowledgements a round, and a request may hold 8,192 batches. |
| A validator packs them in the venue's name | A liar could spend any venue's share on copies. |
| It packs them in its own name | Built. One budget for each relay bounds copies, and batches that commit give it back. So 49 liars can waste 1.3 MiB of weight a second, or 2% of a core. |

The first relay sent a chain's parcels together, and relied on the pool to keep their order. The queue reordered them, so a relay now waits for each to be ordered.

## Two smaller things
- **A netting is ordered whole.** The ledger joins nets that commit back to back, so no batch had to grow. The parcel's name says so, and its stripes then count as one in fair order.
- **A start loaded every stripe of the last 72 rounds,** which is about 290 MB at a million a second. The log now has a tombstone for each stripe that a certified height orders. Dropping those whose batches had committed would have been wrong: a second parcel of the same batches can still be ordered.

Rings in a small committee are now 32 MiB in all, and not 75. What that costs at high rates has not been measured.

An acknowledgement now stays fresh for 64 rounds and not 24, since a review found that a lying leader may lag by 34 and keep its seat.

## Wrong guesses
- We blamed that hostile venue's memory on the rings, and shrank them. It had been 82 and 88 MB before, on older code.
- We blamed the slow rounds on pieces that share packets with vertices. They travel in another lane.
- The simulator had the healthy p99 within 60 ms of the standbys'. It gives each validator a core of its own.
