# Where a start goes

On 150 machines, a validator that was killed for 2 s [took 7.6 s to vote again](why-the-national-auction-collapsed.md), and 10.6 s at 90%. The aim was 3 and 5.

## Before any change
```sh
scripts/where_a_start_goes.py PROGRAMS 25 100 --seed 7201
```
That is 25 validators on `internet`, a private chain, 20 million accounts and 40,000 tx/s, with one validator dead. Three others had two cores each, and were restarted 16 times in all. It is one run, of a build with assertions, on a busy machine.

| Part | Median, s | Worst, s | On 150 machines, s | Limit, s | What it does |
| --- | ---: | ---: | --- | ---: | --- |
| Settings, and a survey of the folder | 0.08 | 0.18 | | 0.05 | Computes, and reads the last segment twice |
| The state | 0.12 | 0.5 | 1.7 in the first minute, with the row above | 0.1 | Touches 200 MB, and hashes it |
| The log | 0.74 | 1.6 | 2.7 more after 9 million transactions | 0.1 for a million | One thread reads, decodes twice and executes: 0.3 s for a million |
| Links and answers | 0.49 | 0.6 | About 2 | 0.25 | Waits. Nothing begins until the log is replayed. |
| Heights, the graph and clocks | 0 | 0 | 0 | 0 | They end within 0.5 s, under the next row. |
| Stragglers | 2.0 | 2.0 | 2.0 | 0.3 | Waits for the dead validator |
| The first vertex | 0.01 | 0.01 | | 0.01 | One sync |
| **Until it votes** | **3.5** | **4.9** | **6.9** | **About 1** | |

- **The last 0.7 s of the 7.6 were not a wait.** They ran until the log's line `phase=Running`, and the phase is looked at once a second. The first vertex leaves within 10 ms of `cleared to sign`.
- **Links take longer on real machines,** since the emulation does not delay TCP. By arithmetic a link takes four round trips, and a peer with a lower number dials again only after up to 0.7 s. With the challenge that is 1.5 s where the hundredth peer is 230 ms away.
- The limit for answers is one round trip, if the links are made meanwhile. That for stragglers is the two or three rounds that show a quorum going on.

## 250 million accounts
```sh
tidewater-lab generate standard w --validators 4 --accounts 250000000 --rate 200000 --seconds 40 --private --seed 7203
cargo build --release --example long_log
long_log write w data 87 && long_log open w data 1
```
This is the worst point between two checkpoints of grouped accounts: 1.27 GB of checkpoint, and 87 million transactions in 1.9 GB of log. One run as above, with nothing in the page cache. All of it ran on one thread.

| Part | s |
| --- | ---: |
| The checkpoint: fresh memory 4, decoding 2, hashing 1.5, reading 2 | 9.4 |
| Reading the log, and decoding each batch to check it | 9 |
| Decoding each batch again | 3 |
| Executing, half of it waiting for balances to come from memory | 19 |
| **In all** | **40.8** |

## After
The changes are [the wait for stragglers](../decisions/720-an-overtaken-start-awaits-no-straggler.md), and [loading and linking side by side](../decisions/721-a-start-loads-and-links-side-by-side.md). Neither side has the later changes to fetching.

```sh
FIRST=10 EVERY=4 scripts/where_a_start_goes.py target/release 64 63 --seed 7204
```
These are all six runs of release builds, in turn, on a machine of 32 cores that ran nothing else. Each has 12 restarts, with up to 2.2 million transactions to replay, and passed the lab's checks. The figures are medians, in seconds from the start.

| Until | Before | After | What changed that step |
| --- | --- | --- | --- |
| The state | 0.23, 0.22, 0.32 | 0.23, 0.32, 0.31 | Nothing: there was no checkpoint yet |
| The log | 0.76, 0.67, 0.94 | 0.49, 0.74, 0.71 | Reading ahead and redoing: 0.45-0.62 became 0.26-0.42 |
| `started` | 0.81, 0.71, 1.03 | 0.53, 0.82, 0.78 | |
| A quorum's answers | 1.29, 1.15, 1.51 | 0.75, 1.08, 1.02 | Early links: 0.44-0.48 became 0.22-0.26 |
| **It votes** | **3.30, 3.17, 3.56** | **1.49, 1.93, 1.93** | Being overtaken: 2.0 became 0.7-0.9, which is now catching up |
| The worst start | 4.07, 3.76, 4.21 | 1.88, 2.39, 2.28 | |
| Cycles' p99, ms | 817, 936, 1,281 | 804, 1,121, 1,073 | |
| The largest validator, MB | 355, 358, 366 | 374, 377, 373 | |
| Cores waited for the host, s | 7, 59, 486 | 2, 462, 512 | |

**Warming the heap beside the load showed no gain here,** where fresh pages are quick. On 150 machines the same start took 0.5 s or 1.4 s until `started`, which we put down to fresh pages. Its gain there is not measured by itself.

An independent test saw the peak of memory rise by 22 to 42 MB, on machines with more cores. We did not trace it. The likely cause is that each helper's first blocks lie on huge pages.

### Long logs
These are builds with assertions, on a machine that was far too busy, with nothing in the page cache. The new ones had two cores.

| Seconds to open the folder | Before | Reading ahead, and the checkpoint on two cores | And redoing |
| --- | --- | --- | --- |
| 20 million accounts and 22 million transactions, in turn | 13.5, 11.8, 12.4 | 10.0, 12.9, 9.1 | 6.1, 8.4, 8.0 |
| Its CPU time | 12.6, 11.5, 12.1 | 11.5, 13.6, 11.2 | 8.1, 8.9, 8.6 |
| 250 million and 87 million, one run each | 40.8 | 20.4 | 19.0 |
| Of that, the checkpoint | 9.4 | 1.7 | 1.8 |

The large folder was tried in turn too, at a load of 200 to 400: 86.3 and 56.1 s before, 34.8 after, and the fourth run was cut off. No quiet machine was free, so a release build has not been timed on it.

In the first row the second core was mostly taken by others, so it shows little of reading ahead. Much of the checkpoint's fall is not ours either: the kernel took 7.8 s for fresh pages in the first run, and 1.5 s in the others.

## What stands in the way
- **The log.** Late between two checkpoints of the standard size there are up to 22 million transactions to replay, so such a start misses the aim. At 250 million accounts it waits for memory. [Voting during the replay](../decisions/721-a-start-loads-and-links-side-by-side.md#not-built-voting-while-the-log-is-replayed) would end that.
- **A start that the chain needs** still gives silent peers 2 s.
- Accounts in no order were not timed. Their profiles are decoded on one thread, and their log is twice as long.

## Faults
1,221 fresh seeds of the simulator, from 7,200,000 up, broke no promise. They were of the rigours `full`, `returns` and `stalls`, and with `--epochs`, `--private` and `--past`. The simulator's disk has no helpers and it has no mesh, so it tests the waits and the redoing only.
