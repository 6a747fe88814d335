# Protocol 12 on many machines

## The question
What are the finished protocol's waits at full size, with real signatures: healthy, with 49 killed or lying, in bursts, through changes of epoch, and at national size?
And does a chain of 150 keep its promises for eleven minutes among liars, through a change of epoch and a restart of everyone, and take back a validator that was away for ten?
One machine cannot say. Real signatures do not fit its cores at 150, and 150 states of 250 million accounts do not fit its memory.
The smallest cluster that answers this has 150 machines for validators, and two for the venues of each of the eight regions.

## The runs
These are of `7f0c6161`, on 10 January 2027, by [the manual's method](../../docs/performance.md), one after another on the same machines. **They are all the runs,** and each but the last passed the lab's checks with every cycle answered. Times are in ms.
Later commits changed how a standby knows a batch's first parcel, which matters only among liars, and mended an HSM's threads and a reader of the log.

| Arguments of `generate` | p50 | p99 | Longest | Longest stall | Copies | CPU, µs a transaction | Most memory, MB | Waited for the host, s: median and worst |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| `standard --seconds 34 --seed 12401` † | 748 | 868 | 897 | 366 | 0.1% | 6.4 | 457 | 0, 38 |
| `crash --seconds 34 --seed 12401` † | 1,124 | 1,570 | 1,705 | 459 | 1.4% | 5.7 | 463 | 0, 37 |
| `spoil --without-leader --seconds 34 --seed 12401` † | 1,934 | 3,312 | 3,872 | 1,617 | 2.8% | 8.7 | 437 | 5, 40 |
| `usurp --with-leader --seconds 34 --seed 12401` | 1,193 | 2,159 | 2,328 | 914 | 3.9% | 5.9 | 437 | 0, 43 |
| `liars --seconds 660 --seed 12401` ‡ | 984 | 9,223 | 15,848 | 13,228 | 6.0% | 8.9 | 648 | 59, 284 |
| `standard --seconds 34 --seed 12402` | 752 | 891 | 959 | 275 | 0.2% | 6.3 | 449 | 0, 54 |
| `crash --seconds 34 --seed 12402` | 1,090 | 1,506 | 1,584 | 411 | 0.2% | 5.8 | 463 | 0, 53 |
| `spoil --without-leader --seconds 34 --seed 12402` | 1,895 | 3,532 | 5,204 | 1,433 | 2.2% | 9.3 | 444 | 5, 51 |
| `dark-regions --seconds 34 --seed 12401` | 1,176 | 1,735 | 1,926 | 392 | 1.5% | 4.4 | 439 | 0, 64 |
| `giant --seconds 30 --seed 12401` | 723 | 931 | 2,326 | 231 | 0.6% | 4.2 | 470 | 1, 57 |
| `auction --seconds 30 --seed 12401` | 741 | 2,694 | 4,767 | 226 | 15.2% | 2.6 | 498 | 1, 39 |
| `epochs-crash --seconds 50 --seed 12401` | 1,249 | 2,467 | 2,640 | 1,512 | 21.8% | 4.8 | 484 | 1, 53 |
| `standard --venues 2000 --accounts 250000000 --rate 200000 --private --seconds 30 --seed 12401` | 884 | 1,258 | 2,139 | 158 | 3.6% | 3.0 | 3,046 | 2, 42 |
| `standard --seconds 34 --seed 12403` | 708 | 820 | 864 | 340 | 0.2% | 6.6 | 438 | 0, 38 |
| `crash --with-leader --seconds 34 --seed 12403` | 994 | 1,327 | 1,391 | 280 | 1.3% | 5.8 | 437 | 0, 35 |
| `spoil --without-leader --seconds 34 --seed 12403` | 1,775 | 3,184 | 3,808 | 1,920 | 2.0% | 8.7 | 474 | 5, 35 |
| `standard --private --seconds 34 --seed 12402` | 713 | 1,054 | 1,123 | 316 | 0.1% | 7.0 | 446 | 0, 29 |
| `usurp --with-leader --seconds 34 --seed 12402` | 1,179 | 5,324 | 5,479 | 4,294 | 5.4% | 6.0 | 438 | 0, 34 |
| `epochs --seconds 50 --seed 12401` | 752 | 1,728 | 1,968 | 1,230 | 2.4% | 5.8 | 466 | 1, 47 |
| `auction --venues 2000 --accounts 250000000 --rate 200000 --private --seconds 30 --seed 12401` | [Unfinished](#the-national-auction) | | | | | | | |

† These wrote a timeline, which costs CPU.

‡ [`ordeal.py`](scripts/ordeal.py) changes that scenario. One of the 49 liars is instead killed at 20 s, and restarted at 620. A decree changes the epoch at 100 s, and the other 149 are killed at 200 s and restarted at 205.
The first receipt came 8.1 s after that restart. The one that was away fetched a checkpoint and 290 heights, and was current in 12.3 s. No cycle near the change of epoch took over 1,388.
The earlier runs' timelines were summarised on the validators' machines, at the lowest priority, in this run's first minute.

The bursts' last receipts took 2,326 in `giant`, and 4,767 in `auction`.

## Where the time goes
[The earlier tables](where-the-time-goes.md) explain the rows.

| Ms since due: half / 90% / the last machine | `standard`, typical | slow | `crash`, typical | slow | `spoil`, typical | slow |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| **The limit** | 400 | | 500 | | 500 | |
| The venue has signed | 2 | 2 | 2 | 2 | 1 | 2 |
| The carrier has the batch | 7 | 20 | 6 | 7 | 11 | 44 |
| Its parcel leaves | 8 | 26 | 6 | 8 | 34 | 45 |
| Validators hold the parcel | 96 / 166 / 292 | 129 / 191 / 409 | 89 / 151 / 242 | 85 / 157 / 260 | 157 / 223 / 405 | 211 / 277 / 397 |
| The anchor's round is sent | 312 / 348 / 401 | 409 / 447 / 519 | 423 / 463 / 511 | 705 / 761 / 981 | 737 / 796 / 909 | 912 / 978 / 1,061 |
| Votes are sent | 439 / 472 / 526 | 536 / 566 / 660 | 631 / 677 / 706 | 1,089 / 1,163 / 1,175 | 1,103 / 1,157 / 1,264 | 1,202 / 1,234 / 1,262 |
| Certificates are sent | 563 / 599 / 645 | 668 / 703 / 770 | 838 / 874 / 913 | 1,291 / 1,338 / 1,441 | 1,427 / 1,482 / 1,588 | 1,434 / 1,491 / 1,665 |
| The height is ordered | 678 / 706 / 746 | 784 / 813 / 851 | 1,034 / 1,075 / 1,095 | 1,544 / 1,605 / 1,619 | 1,807 / 1,844 / 1,919 | 3,321 / 3,353 / 3,370 |
| It is executed | 684 / 712 / 760 | 790 / 821 / 865 | 1,041 / 1,082 / 1,112 | 1,559 / 1,625 / 1,660 | 1,836 / 1,900 / 2,034 | 3,338 / 3,369 / 3,443 |
| The carrier has `f + 1` signatures | 743 | 864 | 1,120 | 1,648 | 1,944 | 3,462 |
| The venue has verified it | 748 | 880 | 1,124 | 1,654 | 1,934 | 3,472 |
| Ordering's CPU: computing | 14.8% | 14.9% | 8.8% | 8.0% | 15.5% | 15.5% |
| Ordering's CPU: receiving | 3.6% | 3.6% | 4.0% | 3.8% | 5.9% | 6.2% |
| Ordering's CPU: sending | 2.4% | 2.4% | 2.5% | 2.3% | 7.7% | 8.1% |
| Executing, on its own threads | 4.0% | 4.1% | 3.6% | 3.2% | 6.5% | 4.8% |
| On disk: a sync is awaited | 6.1% | 6.5% | 3.5% | 2.8% | 29.8% | 32.4% |
| The next vertex waits for a quorum's vertices | 89.7% | 88.2% | 96.1% | 96.7% | 21.1% | 15.1% |
| The next vertex waits for the leader's vertex | 3.5% | 4.6% | 0.0% | 0.0% | 29.6% | 30.4% |
| The next vertex waits for a timer | 0.1% | 0.1% | 0.0% | 0.0% | 4.5% | 5.7% |
| **Why the last were last** | Distance | Distance, and a round missed | Every survivor is needed | One slow round, and the onset | Waiting for liars | An undecided slot |

## What it shows
- **Nearly every figure is better than [the last ones](where-the-time-goes.md#the-third-question), but these hosts were quieter,** and no older code ran beside it. So the machines do not show which part is the code's. [One machine](protocol-12-on-one-machine.md) does compare the releases.
- **`spoil` fell from 6.7 s to 3.2 to 3.5,** which is the halving that the simulator gave [fresh convictions](../decisions/500-a-fresh-conviction.md). The simulator's 1.9 s was not reached. Rounds take about 350 ms, and a sync is awaited for 30% of the time, against 6% when healthy. That is the place to look next.
- **Healthy and crashed, the machines wait** for a quorum's vertices, for 90% and 96% of the time. [Only fewer hops](what-policy-can-cut.md) can meet those targets.
- **`usurp` keeps its target in one run of two.** In the other no receipt came for 4.3 s at the onset, which was not traced.
- **The private run's p99 is 18% above the open one's of the same seed,** and its median 5% below. One run cannot tell that from noise, so privacy's target of 5% is not shown.

## The national auction
In this workload the 2,000 venues send at one instant, and most had been idle. **It collapsed, and did not recover in the four minutes before our time limit ended it.** It has no verdict, and its cause was not found.

- Two of the venues' 16 machines finished, and a third was checking. On the first, no cycle took over 2.0 s. On the second, venue 1's cycles of 48,000 to 130,000 took 50 to 58 s, nearly all of it between signing and being ordered. Those two were answered `retry_later` only 22 times in 6,161 requests.
- Two and a half minutes after the burst, each unfinished machine had about 16,500 connections, which is nearly one from each of its 125 venues to each validator. Their four cores were full, with the lab and the tunnel. Each of the two that had finished had 990.
- The 19 validators that we looked at logged no stall. Those in Tokyo had 3.6 GB in use on their machines, and one in Virginia used under half a core.

Our guess is a loop in the clients: one that is not answered in time turns to more validators, and each new handshake makes its machine slower. Real venues would not share a machine by 125, but validators would still take all of those handshakes.
[Later runs](why-the-national-auction-collapsed.md) found the loop. They also show that we misread the connections: a client keeps one to every validator by design, and the two machines with 990 had dropped their clients.
