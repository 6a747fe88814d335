# Three slow cases, after the changes

## The question
Do the changes for [the national auction, a return and `spoil`](three-slow-cases-on-many-machines.md) meet their targets at full size, and does any other workload pay for them?
Each was measured alone on one machine or in the simulator, which have neither 150 validators' cores nor real paths. The cluster is the same as before.

## The answer
**Returns are twice as quick, and meet most of their targets or come near. The auction and `spoil` miss theirs by far.** Each cell has a figure for each seed. Times are in s.

| | Before | After | Target |
| --- | --- | --- | ---: |
| The auction's last receipt | Over 12.2; over 11.6; over 11.3 | 11.5 and 12.5; 12.7; 11.6 | 4 |
| Its second largest venue's | Unknown; 11.6; 11.3 | 6.8 and 6.9; 6.6; 6.5 | |
| Other cycles meanwhile, p99 | 13.2; 8.9; 8.4 | 4.9 and 4.6; 4.0; 4.1 | 1.5 |
| An idle venues' machine, ms of CPU a second for each client, with the tunnel and the lab | Unknown; 28; 26 | 5.8; 6.9; 7.0 | 2 |
| Connections in all | 300,000 | 72,000 to 77,000 | |
| From a restart until its log says `Running`, median | 5.4; 5.8; 5.7 | 2.6; 2.8; 2.8 | 3 |
| The same, 90% | 9.9; 10.4; 10.4 | 5.5; 6.1; 5.6 | 5 |
| Current after a restart, median | 7.6; 8.2; 7.7 | 4.0; 4.4; 4.3 | |
| Current after a pause of 5 s, median | 3.9; 5.6; 4.9 | 1.7; 1.6; 1.7 | 1.5 |
| Current after a cut, median | The earlier lab misjudged it | 2.2; 2.2; 2.3 | |
| `churn`, p99 | 5.4; 7.6; 4.8 | 1.7; 2.1; 2.3 | 2.5, and then 1.5 |
| `spoil`, median | 2.7; 2.6; 2.5 | 2.2; 1.5; 2.2 | |
| `spoil`, p99 | 6.4; 5.1; 5.2 | 4.3; 2.3; **7.3** | 1.5 |
| `standard`, p99 | 1.00; 0.94; 0.92 | 0.95; 0.98; 0.93 | 0.7 |

**`usurp` took 8.3 s at p99, against 3.6,** in its one pair. That and the third `spoil` wrote no timeline, and were not traced. [The reserve](../decisions/741-a-reserve-for-the-last-votes.md) is the first suspect, since a lying leader can spend it. But `usurp` also ranged from 2.2 to 5.3 s before any of this.

The log says `Running` up to a second late. The changes were measured here only together. Their pages have what each gained on one machine or in the simulator.

## Every run
*Before* is `0bf2a5b8`, with the lab's three changes to how it plays venues. *After* is `b8e90a3e`. *Later* also has "Fill the gap of a cycle that is stuck", and has lost the allowance for lag. The gap's filling shows no gain here.
Both still asked the nearest peers for heights first, and did not return challenges. All chains were private. The auction's arguments are as before, `churn` ran for 70 s, `standard` for 26, and the rest for 34. Seed 13401's first three pairs wrote a timeline. They took 358 core-hours.

**These hosts were much busier than [the first ones](three-slow-cases-on-many-machines.md),** where the old code's burst took 9.4 s. Several validators lost half of their CPU throughout, and `crash` took 2.1 s where it once took 1.5.

| Workload, in the order run | Seed | Build | p50 | p99 | Longest | Copies | CPU, µs | Memory, MB | Cores waited for the host: median and worst validator; median venues' machine |
| --- | ---: | --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| The auction, less 2 of 16 | 13401 | After | 1,618 | 3,290 | 11,535 | 8.2% |  | 3,130 | 0.20, 1.0; 2.3 |
| `spoil` | 13401 | After | 2,222 | 4,260 | 4,555 | 2.6% | 8.2 | 475 | 0.23, 1.2; 0.6 |
| `churn` | 13401 | After | 1,054 | 1,734 | 1,822 | 2.6% | 8.5 | 504 | 0.19, 1.2; 0.6 |
| The auction, less 14 of 16 | 13401 | Before | 2,742 | 11,956 | 13,158 | 11.3% |  | 3,240 | 0.30, 1.2; 1.4 |
| `spoil` † | 13401 | Before | 2,685 | 6,352 | 6,540 |  |  |  | 0.16, 1.2; 0.5 |
| `churn` | 13401 | Before | 1,887 | 5,387 | 6,263 | 8.2% | 9.6 | 504 | 0.17, 1.1; 0.8 |
| `standard` | 13401 | After | 757 | 945 | 1,030 | 1.8% | 6.4 | 460 | 0.20, 1.2; 0.4 |
| `standard` | 13401 | Before | 747 | 1,001 | 1,065 | 1.0% | 6.6 | 440 | 0.11, 1.2; 0.5 |
| `crash` | 13401 | After | 1,392 | 2,139 | 2,399 | 1.5% | 5.4 | 460 | 0.13, 1.2; 0.6 |
| `crash` | 13401 | Before | 1,477 | 2,176 | 3,064 | 0.6% | 5.5 | 446 | 0.13, 1.2; 0.5 |
| The auction | 13402 | After | 1,738 | 3,415 | 12,708 | 10.8% | 2.4 | 3,134 | 0.20, 1.2; 1.7 |
| The auction, less 10 of 16 | 13402 | Before | 2,501 | 6,731 | 11,584 | 13.9% |  | 3,239 | 0.31, 1.0; 1.1 |
| The auction, less 4 of 16 | 13402 | New clients only | 3,426 | 11,166 | 16,241 | 10.8% |  | 3,197 | 0.22, 0.9; 1.4 |
| `spoil` | 13402 | After | 1,527 | 2,336 | 2,406 | 7.4% | 7.0 | 462 | 0.16, 1.2; 0.3 |
| `spoil` | 13402 | Before | 2,561 | 5,115 | 5,343 | 3.2% | 9.7 | 436 | 0.28, 1.1; 0.9 |
| `churn` | 13402 | After | 1,180 | 2,118 | 2,978 | 7.9% | 8.7 | 503 | 0.25, 1.2; 0.5 |
| `churn` | 13402 | Before | 2,077 | 7,573 | 8,958 | 9.8% | 9.7 | 551 | 0.23, 1.2; 0.9 |
| `standard` | 13402 | After | 800 | 979 | 1,054 | 0.6% | 6.4 | 458 | 0.20, 1.3; 0.4 |
| `standard` | 13402 | Before | 776 | 941 | 1,018 | 0.6% | 6.6 | 443 | 0.22, 1.3; 0.8 |
| The auction, less 1 of 16 | 13403 | After, later | 1,666 | 3,434 | 11,614 | 9.9% |  | 3,133 | 0.19, 1.0; 1.3 |
| The auction, less 6 of 16 | 13403 | Before | 2,621 | 6,290 | 11,381 | 19.9% |  | 3,210 | 0.30, 0.9; 0.9 |
| `spoil` | 13403 | After, later | 2,160 | 7,346 | 8,082 | 4.2% | 8.2 | 467 | 0.35, 1.4; 0.7 |
| `spoil` | 13403 | Before | 2,485 | 5,214 | 6,599 | 3.5% | 9.1 | 459 | 0.25, 1.4; 0.5 |
| `churn` | 13403 | After, later | 1,119 | 2,348 | 3,226 | 9.0% | 8.7 | 504 | 0.22, 1.3; 0.5 |
| `churn` | 13403 | Before | 1,808 | 4,838 | 6,590 | 7.7% | 9.7 | 508 | 0.20, 1.2; 0.6 |
| `dark-regions` | 13402 | After, later | 1,343 | 2,305 | 2,455 | 1.9% | 4.6 | 462 | 0.19, 1.2; 0.3 |
| `dark-regions` | 13402 | Before | 1,491 | 2,391 | 2,842 | 1.8% | 4.7 | 462 | 0.15, 1.2; 0.4 |
| `standard` | 13403 | After, later | 754 | 926 | 1,014 | 1.6% | 6.4 | 457 | 0.18, 1.4; 0.3 |
| `standard` | 13403 | Before | 758 | 916 | 983 | 0.7% | 6.6 | 444 | 0.16, 1.3; 0.2 |
| The auction, less 1 of 16 | 13401 | After, later | 1,771 | 3,827 | 12,488 | 10.9% |  | 3,168 | 0.23, 0.9; 1.3 |
| `usurp` | 13403 | After, later | 2,001 | 8,335 | 8,445 | 4.2% | 6.3 | 485 | 0.23, 1.3; 0.4 |
| `usurp` | 13403 | Before | 1,635 | 3,610 | 3,764 | 3.2% | 5.9 | 445 | 0.20, 1.3; 0.5 |

No run broke a promise. **But only one auction was checked in full.** In the others our time limit stopped some of the venues' 16 machines, and their cycles are in no figure. Those whose logs we read had begun their checks. The old code's runs all lack the largest venue, so their bursts are lower bounds.
In the first pair the venues also connected only as the trace began.

† One machine cast the liars differently, so the records could not be merged. Its figures are from the venues' records.

With *new clients only,* the validators could not canvass, and each client ended connected to all of them. So the panel gains nothing in a burst without the canvass, as on protocol 12.

## Where the time goes now
| Ms since due: half / 90% / the last machine | The auction, typical | slowest 1% | `spoil`, typical | slowest 1% |
| --- | ---: | ---: | ---: | ---: |
| The venue has signed | 5 | 16 | 2 | 5 |
| The carrier has the batch | 51 | 164 | 10 | -7 |
| Its parcel leaves | 106 | 2,056 | 21 | 268 |
| Validators hold the parcel | 343 / 646 / 2,231 | 2,383 / 3,030 / 4,283 | 125 / 190 / 394 | 379 / 429 / 792 |
| The anchor's round is sent | 969 / 1,086 / 3,612 | 3,375 / 3,505 / 4,882 | 791 / 847 / 1,081 | 1,428 / 1,483 / 1,667 |
| Votes are sent | 1,129 / 1,245 / 3,858 | 3,570 / 3,658 / 4,473 | 1,244 / 1,309 / 1,510 | 1,778 / 1,844 / 2,059 |
| Certificates are sent | 1,324 / 1,410 / 4,081 | 3,754 / 3,848 / 4,644 | 1,656 / 1,723 / 1,926 | 2,257 / 2,308 / 2,668 |
| The height is ordered | 1,466 / 1,506 / 3,862 | 3,912 / 3,977 / 6,873 | 2,082 / 2,147 / 2,271 | 4,248 / 4,317 / 4,377 |
| It is executed | 1,538 / 1,658 / 4,164 | 4,084 / 4,535 / 8,348 | 2,128 / 2,218 / 2,436 | 4,280 / 4,359 / 4,466 |
| The carrier has `f + 1` signatures | 1,614 | 4,355 | 2,229 | 4,324 |
| The venue has verified it | 1,618 | 4,150 | 2,221 | 4,338 |
| Ordering's CPU: computing | 26.8% | 24.6% | 14.7% | 13.6% |
| Ordering's CPU: receiving | 5.2% | 5.1% | 4.5% | 4.9% |
| Ordering's CPU: sending | 5.2% | 5.1% | 5.8% | 6.6% |
| Executing, on its own threads | 42.5% | 59.1% | 5.9% | 5.2% |
| On disk: a sync is awaited | 14.7% | 16.0% | 9.4% | 11.1% |
| The next vertex waits for a quorum's vertices | 73.3% | 74.3% | 24.8% | 22.3% |
| The next vertex waits for one more parent | 2.7% | 2.5% | 60.2% | 66.3% |
| The next vertex waits for a parent's history | 3.0% | 2.6% | 0.1% | 0.0% |
| The next vertex waits for peers that go ahead | 0.1% | 0.1% | 3.9% | 0.8% |
| The next vertex waits for a timer, or words | 0.8% | 0.8% | 7.2% | 7.5% |
| The next vertex waits for its own sync | 20.0% | 19.7% | 3.8% | 3.2% |

## What stands in the way
- **The auction: CPU, and then one cycle's order.** [The limit on these machines](where-a-national-auction-waits.md#the-limit) is about 4.7 s. The median validator used 1.5 of its 2 cores, and waited 0.25 more for its host, for all 11 s. The tunnel and the kernel are about half of that.
  All but the largest venue are done in 7 s. Its last batch was at its carrier after 0.5 s, left at 6.3, and was in an anchor at 10.6: a million in order need every carrier, the starved ones too.
- **`spoil`: the slowest machine.** [Four starved hosts](beside-liars-that-abstain.md#150-machines) ended most of the waits. `crash` is its floor, and took 2.1 s here.
- **A restart: the log.** [A start still replays it](where-a-start-goes.md#what-stands-in-the-way) before it votes. These chains were at most 70 s old, so an older one's start takes longer.
