# Why the national auction collapsed

## The question
On one machine, [a late health check starts a storm of handshakes](../bugs/clients/late-checks-start-a-storm-of-handshakes.md). Is that why [the national auction](protocol-12-on-many-machines.md#the-national-auction) collapsed, at 150 validators and 2,000 venues? Does keeping the connection end it? One machine has neither the cores nor the memory to say.

## The runs
The validators were those of `1e0b66df`, each on a virtual AMD EPYC of two cores. The venues had 16 machines of four cores. The network was that of [the manual](../../docs/performance.md), with BBR. The hosts were busy: the median validator waited 0.1 to 0.2 cores for its host, the worst 1.3, and the median venues' machine about 0.5.

The workload is `auction --venues 2000 --accounts 250000000 --rate 200000 --private --seconds 30 --seed 12401`. The patched clients had three changes: a late check went on for 15 to 30 s, a dial had its own task and 20 s for its handshake, and canvasses had jitter. Only the first was tried alone, and only on one machine.

| Run, in order | Venues connected, s before the trace | Machines that finished | Dials a second on one machine | The burst | p50 / p99 |
| --- | ---: | ---: | --- | ---: | ---: |
| Patched | 39 | **16 of 16** | 0 | 24.2 s | 2.8 / 6.6 s |
| Unchanged | 21 | 6, by 130 s | 1,100 to 1,700 on the rest, to the end | | |
| Unchanged | 40 | 9, by 100 s | 1,300 to 1,800 on the rest, to the end | | |
| Patched | 37 | **16 of 16** | 0 | 45.4 s | 2.6 / 7.0 s |

## What it shows
- **The storm is the cause of the collapse.** In the first unchanged run it was under way before the trace, so the clients' own start is enough to begin it.
- Both patched runs passed the lab's checks, and answered every cycle.
- **The burst is still 5 to 10 times that of 60 venues,** which took 4.8 s. The slowest lines were the largest venues', and their time went between signing and being ordered. That fits [the API's debts](../bugs/api/an-auction-leaves-the-api-in-debt.md), but was not traced. In the last run venue 3 was slow before the burst too, so its machine may be to blame for the 45 s. The next slowest took 16.5 s.
- Other cycles meanwhile took 12.1 and 10.6 s at p99. Copies were 13% and 23% of what was committed.
- **Idle clients are dear.** Before the trace, 125 clients with 18,750 connections kept 2 of a machine's 4 cores busy, tunnels included. In the burst the median validator used 0.9 of its 2 cores.

[The design that followed](../decisions/600-a-budget-for-dials.md) has not been run at this size.

## A second question: do ordinary faults spiral?
With all 150 validators on one machine, four minutes' worth of ordinary faults gave a p99 of 113 s. Is that only the machine's CPU?

One run on the same machines took 240 s, at the standard size and rate. It had two rolling restarts in waves of up to 12, pauses of 5 s, each region cut off in turn, six lost disks, and 16 liars that began one by one. At most 49 were down or lying at once, counting a validator for 3 s after its return.

**It did not spiral, and broke no check.** p50 was 1.08 s, p99 8.5 s, and the longest cycle 10.6 s. Copies were 20%. But a return is slow. Each wait of over 3 s came while those still catching up took the faulty over 49, or just afterwards.

| Seconds from the return | Returns | Median | 90% | Worst |
| --- | ---: | ---: | ---: | ---: |
| After a kill of 2 s: `started` in its log | 268 | 2.6 | 5.1 | 12.9 |
| `cleared to sign` | 268 | 6.9 | 9.9 | 40.3 |
| `phase=Running` | 268 | 7.6 | 10.6 | 41.3 |
| The same, only on quiet hosts | 94 | 7.4 | 9.3 | 14.2 |
| The lab's `catch_up_s`, after a restart | 271 | 9.5 | | 68.5 |
| The same, after a pause of 5 s | 119 | 4.4 | | 21.6 |
| The same, after a cut | 134 | 5.2 | | 17.1 |

`started` rose from 1.7 s in the first minute to 4.4 s in the last, presumably with the log to replay. Two of the 4 s between `started` and `cleared` are `hear_all_within`, since some peer is always silent. The rest was not traced. These five runs took 162 core-hours.
