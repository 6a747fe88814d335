# Where a national auction waits

## The question
[On 150 machines](three-slow-cases-on-many-machines.md) an auction of two million by 2,000 venues took 9.4 s, at `0bf2a5b8`. Where did that go, and what is the least that those machines could need?

## The limit
| | Seconds | How it is counted |
| --- | ---: | --- |
| One cycle on a quiet chain | 0.8 | Measured, in `standard` |
| Bytes | 1.1 | 42 MB into each validator and out of it, at the 300 Mbit/s that a tunnel carries |
| Execution, on its one thread | 3.3 | 1.25 µs of wall time for a transaction at the median validator, and 200,000 a second go on arriving |
| All CPU | 3.9 | 1.9 µs for a transaction without copies, out of 1.8 cores less 0.45 for an idle chain, and the same steady load |

The last three overlap, so **the limit on those machines is about 4.7 s,** and not the 1.8 that was first supposed. With cores and links to spare, the simulator takes 3.0 s.

## The timeline
These are counts from that run's timelines, in each half second from when the burst was due. A batch has about 1,000 transactions, except the small venues'.

| From, s | Rounds | Parcels | Batches first carried: venue 0 | 1 to 59 | The rest | Copies | From sent to held by 115, median ms |
| ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| Before | 4 | 99 | 0 | 88 | 23 | 0 | 168 |
| 0.0 | 2 | **917** | 0 | 570 | 1,758 | 287 | 570 |
| 0.5 | 3 | **11** | 0 | 29 | 76 | 21 | 451 |
| 1.0 | 2 | **35** | 0 | 73 | 102 | 132 | 299 |
| 1.5 | 3 | 112 | 34 | 206 | 55 | 311 | 732 |
| 2.0 | 2 | 126 | 105 | 191 | 13 | 224 | 1,151 |
| 3.0 | 2 | 131 | 41 | 98 | 17 | 20 | 947 |
| 4.0 | 3 | 193 | 87 | 135 | 18 | 37 | 483 |
| 5.0 | 2 | 227 | 141 | 105 | 23 | 40 | 270 |
| 6.0 | 3 | 240 | 171 | 63 | 19 | 56 | 215 |
| 7.0 | 3 | 217 | 104 | 105 | 19 | 74 | 216 |

## Why the last were last
- **The first 1.5 s carried almost nothing.** Each carrier sent the small venues' batches as they came, one to a parcel, and so spent its eight past rounds in 0.3 s. A vertex has room for 93 acknowledgements, so 917 parcels took ten rounds, in which carriers skipped theirs. Standbys then copied what had been waiting. [Decision 710](../decisions/710-a-crowds-batches-share-parcels.md).
- **The largest cycle was carried in no order.** Its sixteenth batch left at 5.3 s, and its last at 6.1. It began in the middle of an id's nonces, as a `Sender`'s cycles do, and its venue's next cycle committed among the same id's. That moved its front to its end.
- **Slow machines starved it.** Execution took 3.7 s in all at a quick validator, and 7.4 s at a slow one. Each judges execution's room by its own speed, so the quick kept more under way than the slow would add to. One slow validator sent a batch or two a second, and held one of the cycle's for 7.5 s. The rest waited in the ledger, and were executed at once in the last second. [Decision 711](../decisions/711-a-gap-is-filled-first.md).
- **Venues were not the limit.** The million was signed after 0.6 s, and nearly all of it was at its carriers by 1.5 s. No request was told `retry_later`.
- **The lab added load of its own.** All 16 venues' machines followed the largest venue's view, which is several times its batches. Each now follows venues that it plays. The million was also expanded too late, which counted as signing.

## What was not the cause
I expected the API's turns, the client's window, or work that grows with the number of venues. With five real validators of two cores, 2,000 venues and 250 million accounts, the burst took 4.8 s in three runs, and a validator's API used a quarter of a core.
Its carriers were full: each can send 1 MiB of weight in a round, so a small committee says little of a large one. Twelve validators showed the idle 0.8 s after the onset, which is how it was found.

## The private chain's p99
One run of `standard` had a p99 18% higher on a private chain. In the later private run, the slowest 1% had their heights executed 10 ms after they were ordered, against 6 ms in the open run. They were late before that: their anchor's round was sent at 626 ms, against 409.
Nothing that depends on privacy runs before a height is ordered, so privacy's own part is about 4 ms. No pair of runs was made to confirm that.

## After the changes
**Twelve real validators.** `30bac6f8` and `7bd0cb2c` took turns on a machine of 32 cores, in the profile `checked`, with the same lab. These are all the runs, and each passed. Times are in ms.

```sh
tidewater-lab generate auction w --validators 12 --venues 1500 --accounts 250000000 --rate 200000 --private --seconds 14 --seed 71 --network internet
tidewater-lab run w --out o --tls --node-set execution_threads=1 --node-set fast_signatures=false
```

| | Before | After |
| --- | --- | --- |
| The burst | 6,862; 8,006; 5,773 | 5,122; 5,561; 5,512 |
| Other cycles meanwhile, p99 | 2,835; 3,945; 2,632 | 2,449; 2,727; 2,386 |
| Copies | 0.10; 0.11; 0.11 | 0.09; 0.08; 0.08 |
| The million is signed, in shares of 512 batches and then of 64 | 286; 371; 352 | 186; 306; 277 |
| CPU, µs a transaction | 3.1; 3.9; 2.6 | 2.4; 2.5; 2.6 |
| Cores waited for the host, s | 54; 43; 41 | 41; 61; 49 |

The CPU shows that the machine was slower in the first two runs before, so the third pair is the fairest, and it gains only 5%.

**What it costs, in the simulator.** These are means over the same seeds, from 10 on, for the same two commits.

| | Seeds | Before | After |
| --- | ---: | ---: | ---: |
| `overload` at 7, small venues' p99 | 8 | 1,447 | 1,478 |
| At 16 | 8 | 2,232 | 2,389 |
| At 31 | 8 | 1,814 | 2,019 |
| `giant` at 31, with execution half as quick: the burst / beside it | 6 | 2,321 / 1,149 | 2,311 / 1,139 |
| At 7, a quarter as quick | 8 | 2,974 / 1,551 | 2,943 / 1,619 |
| `auction+censor` at 31 | 6 | 3,566 / 1,662 | 3,541 / 1,693 |
| `liars` at 31, p99 | 6 | 1,218 | 1,223 |
| `pests` at 31, p99 | 4 | 784 | 785 |

One seed of `overload` varies from 1.2 to 3.5 s, but the mean is worse at each size. An independent test also saw longer waits beside a burst at 16 validators with execution a tenth as quick, on one seed: 1,748 against 1,155 at the median.

**Views.** `tidewater-lab exec` on such a trace, with one thread and blocks of 50,000, ran by turns on a busy machine. The views took 0.65, 0.71 and 0.71 of the executor's time, and then 0.60, 0.62 and 0.63 once keepers were loaded side by side. That is about 15 ns a transaction.

**On 150 machines,** one run each, on hosts that were far busier than in the run above: `0bf2a5b8` took 12.2 s with other cycles at 13.2 s, and `b8e90a3e` 11.5 s with others at 4.9 s. The second also has lighter clients and a lighter lab.
Its onset sent 342 parcels, and did not stall. But its largest cycle's gaps still waited 3 to 10 s at carriers whose execution was busy for 85% of the time. A cycle that is stuck has little under way, so it did not count as a third of the load. [The rule](../decisions/711-a-gap-is-filled-first.md) now also counts what waits behind the gap.
On a second seed the two took 11.6 and 12.7 s, with others at 8.9 and 4.0 s, and the older run could not be checked. **So on those machines `b8e90a3e` at least halved other cycles' p99, and did not shorten the burst.**
The wider rule has only a unit test for its gain. With it, `overload` gave 1,502 at 7 and 2,413 at 16, on the seeds above.

## What stands in the way
- **CPU.** The limit above is over the target of 4 s. Nearly half of a transaction's cost there is the tunnel's and the kernel's.
- **A carrier that is very slow is not replaced.** A watcher takes a batch to be held back for as long as it would hold it back itself, up to 64 rounds. One gap had its first watcher's copy after 9 s. Having watchers go by the rule for gaps is untried.
- **Other cycles.** The slowest are the largest venues' own next ones, which take their turn with those venues' bursts. They end about when the auction's second million does, so 1.5 s needs either that much more speed, or later cycles passing earlier ones.
- **Parcels took 0.6 to 0.85 s to reach most validators** while CPU was full, against 0.16. That was not traced.
