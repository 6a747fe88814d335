# Three slow cases on many machines

## The question
Where does the time go in a national auction, in a validator's return, and under `spoil`, with today's programs on a private chain?
The national auction has never run with today's clients, and none of the three was traced to its end.
One machine cannot say: 150 states of 250 million accounts do not fit its memory, nor 300,000 connections and real signatures its cores.
The smallest cluster that answers this has 150 machines for validators, and two for the venues of each of the eight regions.

## The runs before any change
These are of `0bf2a5b8`, by [the manual's method](../../docs/performance.md), with BBR, on private chains, with seed 13301. The venues had 16 machines of 8 cores, of which the busiest used 5.2. All four wrote a timeline, which costs CPU.
They are all the runs. Each passed the lab's checks and answered every cycle. They took 67 core-hours. The median validator waited 0.04 cores for its host, and 0.3 in the burst. The worst waited over one core throughout.

| Workload | p50 | p99 | Longest | Copies | Besides |
| --- | ---: | ---: | ---: | ---: | --- |
| `standard --seconds 26` | 811 | 1,051 | 1,118 | 0.2% | |
| `auction --venues 2000 --accounts 250000000 --rate 200000 --seconds 30` | 1,864 | 4,059 | 9,372 | 16.2% | The burst took 9,372, and other cycles meanwhile 5,146 at p99 |
| `spoil --without-leader --seconds 34` | 2,544 | 5,277 | 5,432 | 3.4% | |
| `standard --seconds 62`, with 40 restarts after 2 s, 20 pauses of 5 s, a region cut for 5 s, and 12 liars | 841 | 1,165 | 1,294 | 1.4% | Current again after 6.5 s, 4.0 s and 3.7 s at the median. Its venues connected late, in the warm-up. |

## Where the time went
| Ms since due: half / 90% / the last machine | `standard`, typical | slowest 1% | The auction, typical | slowest 1% | `spoil`, typical | slowest 1% |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| The venue has signed | 2 | 2 | 6 | 29 | 2 | 2 |
| The carrier has the batch | 7 | 4 | 41 | 294 | 12 | 19 |
| Its parcel leaves | 7 | 5 | 55 | 2,276 | 17 | 436 |
| Validators hold the parcel | 90 / 159 / 318 | 96 / 161 / 327 | 378 / 689 / 1,438 | 2,970 / 3,635 / 4,193 | 117 / 189 / 381 | 559 / 618 / 912 |
| The anchor's round is sent | 351 / 394 / 477 | 626 / 664 / 750 | 1,161 / 1,285 / 1,704 | 4,030 / 4,100 / 4,533 | 989 / 1,024 / 1,310 | 1,275 / 1,308 / 1,365 |
| Votes are sent | 491 / 531 / 644 | 752 / 789 / 877 | 1,355 / 1,471 / 1,830 | 4,197 / 4,259 / 4,493 | 1,538 / 1,564 / 1,678 | 1,493 / 1,532 / 1,711 |
| Certificates are sent | 627 / 672 / 753 | 903 / 950 / 985 | 1,541 / 1,654 / 1,921 | 4,375 / 4,458 / 4,706 | 1,809 / 1,859 / 2,107 | 1,868 / 1,906 / 2,443 |
| The height is ordered | 741 / 772 / 879 | 1,020 / 1,050 / 1,076 | 1,690 / 1,760 / 2,008 | 4,523 / 4,557 / 4,678 | 2,403 / 2,444 / 2,572 | 5,271 / 5,296 / 5,449 |
| It is executed | 748 / 778 / 904 | 1,030 / 1,060 / 1,088 | 1,777 / 1,910 / 2,397 | 4,704 / 4,817 / 5,794 | 2,471 / 2,527 / 2,748 | 5,292 / 5,321 / 5,513 |
| The carrier has `f + 1` signatures | 810 | 1,099 | 1,852 | 4,802 | 2,570 | 5,416 |
| The venue has verified it | 811 | 1,092 | 1,864 | 4,802 | 2,545 | 5,360 |
| Ordering's CPU: computing | 10.7% | 9.8% | 23.4% | 22.3% | 11.8% | 11.9% |
| Ordering's CPU: receiving | 2.8% | 2.7% | 4.9% | 4.9% | 5.0% | 4.9% |
| Ordering's CPU: sending | 1.7% | 1.7% | 4.5% | 4.5% | 8.3% | 7.9% |
| Executing, on its own threads | 4.3% | 2.5% | 30.7% | 53.5% | 6.2% | 3.4% |
| On disk: a sync is awaited | 4.4% | 3.7% | 20.9% | 21.6% | 20.8% | 18.0% |
| The next vertex waits for a quorum's vertices | 80.9% | 65.2% | 76.1% | 75.6% | 26.3% | 23.6% |
| The next vertex waits for one more parent | 13.8% | 27.3% | 1.4% | 1.5% | 44.8% | 33.7% |
| The next vertex waits for a parent's history | 0.2% | 0.0% | 1.3% | 1.7% | 2.3% | 0.3% |
| The next vertex waits for peers that go ahead | 0.1% | 0.6% | 0.0% | 0.0% | 9.5% | 20.0% |
| The next vertex waits for a timer, or words | 0.2% | 2.8% | 0.4% | 0.6% | 13.7% | 19.7% |
| The next vertex waits for its own sync | 4.9% | 4.1% | 20.8% | 20.6% | 3.5% | 2.7% |
| A round, ms: mean, and 99% | 145.4 | 297.9 | 156.2 | 351.4 | 398.6 | 1,195.3 |
| From signed to sent, ms: mean, and 99% | 6.7 | 43.9 | 22.4 | 135.8 | 12.5 | 90.6 |
| The same, each round's slowest: mean, and 99% | 101.8 | 862.5 | 155.3 | 425.9 | 146.5 | 595.2 |
| A validator's syncs a second: mean, and 99% | 6.9 | 7.0 | 9.3 | 9.8 | 20.7 | 22.9 |

| The auction's last batch of a line | Transactions | At its carrier | Leaves | Held | Anchor sent | Ordered | Executed | Verified |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| Venue 0 | 1,000,000 | 6,039 | 6,092 | 6,299 | 8,257 | 8,713 | 9,173 | 9,372 |
| Venue 1 | 129,709 | 2,652 | 4,108 | 4,329 | 6,305 | 6,829 | 6,979 | 7,187 |
| Venue 2 | 86,472 | 393 | 4,076 | 4,274 | 5,784 | 6,264 | 6,386 | 6,551 |

| Cores of the median validator, of 2 | All | The tunnel | Ordering | Execution | The API | Waited for the host |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| 2,000 idle venues | 0.65 | 0.19 | 0.14 | 0.00 | 0.10 | 0.04 |
| 200,000 a second | 1.05 | 0.29 | 0.22 | 0.15 | 0.13 | 0.06 |
| The burst's third second | 1.55 | 0.46 | 0.28 | 0.14 | 0.25 | 0.30 |
| Its ninth | 1.57 | 0.29 | 0.28 | 0.59 | 0.05 | 0.11 |

## The limits, and why the last were last
- **The auction.** One thread executes a transaction in 0.75 µs, so two cores need 0.75 s for two million, and ordering 0.75 s more: about 1.5 s. But a transaction costs these machines 2.1 µs in all, of which 0.9 is the tunnel and the kernel. That is 4.2 core-seconds, where under one core is free. The largest venues were last: their batches waited at home, then at carriers, and then 2 s for acknowledgements.
- **A return.** A link and a challenge take three round trips of the longest path, 0.9 s, and the missed rounds one or two more. The limit is about 1.5 s after a restart, and 0.6 s after a pause.
- **`spoil`.** Every honest vertex is needed, as in `crash`, whose rounds take 205 ms: about 1.0 s. Rounds took twice that. The vertex's own sync is only 3.5% of the wait, so the earlier table's 30% on disk was the wrong lead. The slowest cycles waited for an undecided slot.
