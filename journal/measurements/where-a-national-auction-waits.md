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
