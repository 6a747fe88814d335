# Sixteen threads: two regressions, a busy machine, and a target missed

## The problem
A review of 68054f5 found that execution had become slower since 4b490fc, and that nobody had noticed. Its figures: on 16
threads, 92 to 96 ns a transaction where it had been 53 to 59; and in a network of four validators at 400,000 tx/s, 401 ns
on the execution thread where it had been 315, and 262 on the ordering thread where it had been 207. On a busy machine, 16
threads were only 1.5 times as quick as one. The target was execution and root together at 7 times
[the serial reference](../decisions/011-execution.md).

**Execution has won its time back, and more threads now help on a busy machine. The target is missed: 4.5 times.**

All other figures are our own, in ns for each transaction, from quiet virtual machines of 32 cores (AMD EPYC, family 25).
The runs within one table alternated on one machine. The command is this, with 20,000,000 accounts and blocks of 5,000:

```sh
tidewater-lab generate standard w && tidewater-lab exec w --threads 16
scripts/compare_speed.py 4b490fc    # that and the network, alternately with an earlier commit
```

## The regressions
The main cause was that a batch was decoded when it was checked and again when it ran, which had been done
[to bound memory](../decisions/033-decoding-in-bounded-memory.md). Now a batch keeps its decoded form while a shared allowance has room, and
is otherwise decoded again (e965db9). So the bound stays, and ordinary traffic is decoded once. That makes the reference
quicker too, which lowers every ratio here.

Medians of five, with the range. `short-maker` (generated with `--seconds 40`) is of three runs, and its last row is 83dadd7.
The row for e658c7c is its executor, built on 83dadd7.

| | Reference | Execution, 16 threads | Root, 16 threads | Ratio | `short-maker`: execution + root |
| --- | --- | --- | --- | --- | --- |
| 4b490fc | 361 (344–413) | 43 (40–50) | 44 (42–46) | 4.1 (3.8–4.8) | 70 + 44 |
| 68054f5 | 434 (430–449) | 78 (72–87) | 45 (42–48) | 3.5 (3.3–3.8) | 112 + 44 |
| e658c7c | 360 (346–362) | 39 (38–44) | 38 (37–43) | **4.5** (4.1–4.8) | 63 + 50 |

Four validators at 400,000 tx/s for 15 s, with one execution thread each. Every run is shown.

| | Execution thread | Ordering thread | Whole validator | Cycle p99, ms |
| --- | --- | --- | --- | --- |
| 4b490fc | 332, 291, 351 | 239, 186, 218 | 717, 654, 788 | 643, 570, 582 |
| 68054f5 | 382, 362, 438 | 237, 220, 269 | 732, 696, 820 | 738, 670, 710 |
| 83dadd7 | 281, 276, 297 | 222, 224, 234 | 632, 631, 664 | 677, 718, 852 |

The ordering thread's median is 3% above that of 4b490fc, but the three ranges overlap, so these runs show neither its
regression nor a cure. The p99 is worse than at 4b490fc, as it was at 68054f5, and we did not find out why.

## Designs for the target
Execution + root on 16 threads. The first two rows are of three runs, and the others of 18 on another machine of the same kind.

| | Commit | Median (range) | |
| --- | --- | --- | --- |
| Decoding once, and stealing shards to hash | 13ab935 | 96 (89–101) | |
| The top of the tree hashed in spans, side by side. Repair looks only at reads that a correction can spoil | be465c3 | 80 (79–87) | Kept |
| Any thread may list and hash the shards of a thread that is late | 272ccea | 88 (82–97) | Removed |
| That, and each worker on cores of its own | 7591135 | 80 (69–90) | Kept |
| The last, and two runs of speculation for each thread, taken from a counter | a4ac03b | 79 (69–87) | Removed |
| Or each partition hashed as soon as it is validated, with repair beside the hashing | 2118a82 | 78 (72–84) | Removed |
| Both of those | 7591135 | 77 (72–82) | |
| Or the calling thread on cores of its own too | | 79 (70–87) | |
| Or workers that poll for 1 ms and not 200 µs | | 78 (71–88) | |

The 18 runs were of 7591135, with each part switched on or off by a temporary patch.

**Repair.** It used to test every read of an account that a second execution had touched. Now validation notes, for each
account, how far its reads are from failing, and repair skips them all while the correction is smaller. So a rich market
maker costs it nothing. `too-much-slack.patch` plants the obvious fault in that test.

**Cores of their own.** Timing each task showed that the last one of a step began 20 to 65 µs late with 16 threads, and 3 µs
late with 8 or with threads pinned. We take it that Linux, in a virtual machine, wakes a thread on its waker's core while
others are idle. Each worker now keeps to every n-th core that the process may use. It matters most when workers sleep between
blocks, as in a validator. With `--pause-ms 5`, three runs each, 16 threads went from 184–189 to 142–154, and 8 threads
from 240–253 to 188–193. The calling thread is left free, though confining it gave another 7 to 8% there, because it
belongs to the validator and not to the executor.

**Repair beside the hashing** takes the longest serial step off the path, and we expected a tenth from it. But the corrected
balances must then be hashed in a second step, of 30 to 40 µs, which is about what repair took. Without cores of their
own it was much worse, at 113 to 128, probably because repair then waits for the latest worker. Three percent did not pay for
hashing inside execution.

## Why 7 is missed
Where one block's time goes at 7591135, in µs, from temporary timers. The reference took 1,840, so the target allows 263.

| Step | The step | Its mean task |
| --- | ---: | ---: |
| Speculation | 87 | 63 |
| Validation | 63 | 35 |
| Repair of some 45 transactions, on one thread | 37 | |
| Hashing shards | 175 | 141 |
| Hashing spans of the top | 19 | 10 |
| The rest of the top, recording outcomes, and all else on one thread | 21 | |
| Sum | 402 | 249 |

The serial steps are 58 µs, and waiting for the slowest task is 95. **Even with both at zero, it would be only just 7.** The
tasks together take 4,000 µs of cores' time for what one core does in 1,840. A balance is read on one core and written on
another, and a transaction's versions cross cores too. A round trip between two cores of this machine takes about 115 ns for
a third of the pairs and 450 for the rest, while the reference executes a whole transaction in 95. Hashing, which is three
quarters of the reference's time, also grows, from 1,350 µs in all to 2,400, and we did not tell shared cores from shared memory as its cause.
Blocks of 40,000 do not help much: 4.8 times. And 32 threads are slower than 16: 114, in one run.

What is left is to hash less, and that would speed the reference as much. A validator uses at most 8 threads unless told.

## A busy machine
Here 32 endless shell loops fill the 32 cores, and the command is `exec w --threads N --pause-ms 5`, with `w` generated for
20 seconds. Execution + root, every run shown.

| | 1 thread | 4 threads | 16 threads |
| --- | --- | --- | --- |
| Workers yield their cores while they poll (7591135) | 867, 878, 567 | 959, 1,016, 957 | 846, 819, 738 |
| They also never preempt on waking (`SCHED_BATCH`) | | 1,074, 1,194, 677 | 3,366, 3,260, 2,872 |
| They keep their cores while they poll | | 447, 500, 422 | 795, 575, 342 |

Again on another machine, with workers that keep their cores:

| | 1 thread | 2 | 4 | 8 | 16 |
| --- | --- | --- | --- | --- | --- |
| 83dadd7 | 831, 600, 668 | 421, 481, 633 | 422, 438, 446 | 473, 398, 429 | 381, 456, 686 |
| 83dadd7, with no pauses | 547, 508, 582 | | 364, 375, 387 | | 402, 392, 614 |
| e658c7c | | | 311, 695, 394 | | 436, 219, 220 |

Every median beats one thread's, but single runs do not always, since a worker may still lose its core in the middle of a task.

So a worker no longer yields. The price is up to 200 µs of its core after each step, and that threads which outnumber the
cores get in each other's way: 16 on two cores took 1,350 to 1,400, where one took 345. A validator therefore never starts
more than it has cores.

## Amendments that cost more than they weigh
One changed profile has [its whole page hashed again](../decisions/056-caps-and-cosigners.md#where-a-meter-is-listed). Most of that was
encoding the other profiles, so each shared profile now keeps its encoding (ebd5f60). The root's time for each block, in one run
of `journal/measurements/scripts/costly_amendments.py` each, less its setup:

| One venue, in every block | 68054f5 | 83dadd7 |
| --- | ---: | ---: |
| Changes a mandate in each of 1,000 pages whose neighbours all differ | 24 ms | 9.7 ms |
| The same in the 16 pages that its quota can fill with meters | 9.8 ms | 1.6 ms |

**This is still 30 and 300 times what they weigh.** Only smaller pages can cure it, and those change every proof of an
account. Encoding each profile as soon as it was made doubled the cost of a `cap`, so it is encoded when first hashed.

## Wrong guesses
- *That yielding is the polite and quick way to wait.* On a busy machine it made four threads slower than one.
- *That late tasks called for more stealing.* We let any thread take over a late one's shards, and the step was as long as
  before. With workers kept apart, it gave 80 (77–84) against 77 (75–87) without it, and on the busy machine 381, 456 and 686
  against 436, 219 and 220. It was removed in e658c7c.
- *That the serial steps were the limit,* as the first design concluded. They are a seventh of a block's time.
