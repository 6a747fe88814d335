# Runs of the first design

*These runs are of the first design, up to `4b490fc`, in which vertices carried the batches and links were TCP. Their network lost
no packets, [which flattered it](../decisions/042-parcels.md). [Performance](figures-before-protocol-10.md) has today's figures.*

The wait is a cycle's: from when it was due until its venue has verified its last receipt. Unless a
table says otherwise there are 150 validators, 20,000,000 accounts, 40,000 tx/s and the `world`
delays, for 70 s of which 10 are warm-up. Each validator is its own process with its own state, log,
fsync, TLS and signature checks. Every run on this page had no violation and no unanswered line,
except where it says so. Times are in ms, µs is CPU for each transaction, and MB is the largest
validator's memory. Signatures were checked by [quicker code that only a test chain may now use](../decisions/064-a-mature-library.md). The targets are those of the time.

```sh
cargo build --release            # at the commit that the table names
target/release/tidewater-lab generate standard w --seed 41    # or crash, liars, ...
target/release/tidewater-lab run w --out o
```

The runs are kept in [`runs.jsonl`](figures/runs.jsonl), from which `scripts/performance_figures.py` makes most of the
tables and all the plots. The committed rate differs from the offered one by the cycles that straddle
the ends of the timed part: the largest venue's is 1.3% of a run. The figures are our own.

## On one machine

A Xeon of 32 cores with AVX-512 and 128 GiB, venues included, at `7af88b2`. The targets for p99 were
1,500, 2,000 and 2,500, at 4 µs and 600 MB. A vertex's overhead is 162 to 193 bytes, against 300.

| Workload | Seed | Committed of offered | p50 | p99 | Max | Worst venue | Stall | µs | MB |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| `standard` | 41 | 40,003 of 40,000 | 575 | 726 | 774 | 774 | 401 | 3.04 | 430 |
| `standard` | 42 | 39,463 of 40,000 | 568 | 723 | 800 | 800 | 451 | 2.98 | 430 |
| `standard` | 43 | 40,330 of 40,000 | 571 | 713 | 805 | 805 | 324 | 2.92 | 430 |
| `crash` | 41 | 39,855 of 40,000 | 780 | 976 | 1,098 | 1,098 | 454 | 2.33 | 430 |
| `crash` | 42 | 38,921 of 40,000 | 774 | 911 | 964 | 964 | 433 | 2.36 | 431 |
| `crash` | 43 | 40,220 of 40,000 | 769 | 926 | 1,020 | 1,020 | 304 | 2.31 | 431 |
| `liars` | 41 | 39,972 of 40,000 | 694 | 1,575 | 1,802 | 1,802 | 825 | 3.68 | 430 |
| `liars` | 42 | 39,404 of 40,000 | 684 | 1,480 | 1,992 | 1,992 | 582 | 3.59 | 440 |
| `liars` | 43 | 40,213 of 40,000 | 682 | 1,830 | 2,203 | 2,203 | 1,181 | 3.60 | 430 |
| `liars` | 21 | 40,034 of 40,000 | 679 | 1,458 | 1,647 | 1,647 | 455 | 3.81 | 430 |

Seed 21 shared the machine with four busy cores. A 43 s trace of it, with debug logs on, gave a p99
of 1,803.

![The worst cycle of each second, with faults from the 30th](figures/faults.svg)

A crash shows as a small step and then as slower rounds: with 101 left, each round waits for the
farthest. Liars still do, and [the journal](../decisions/023-the-first-second-of-a-fault.md) says why.

### Against the baseline

Timed alternately with the baseline, commit c597a70, each with its own `generate` and `run`, on another
machine: an EPYC of 32 cores **without AVX-512**, where signatures and hashing cost more and
even `standard` just misses 4 µs. The `standard` runs are of `c915041`, shortly before the final code.
Both runs of seed 101 were short of CPU because of other tenants.

| Workload | Seed | Baseline p50 / p99 | µs | Now p50 / p99 | µs |
| --- | ---: | ---: | ---: | ---: | ---: |
| `standard` | 101 | 1,029 / 1,947 | 4.34 | 834 / 1,216 | 4.07 |
| `standard` | 102 | 850 / 1,118 | 4.57 | 710 / 910 | 4.05 |
| `standard` | 103 | 828 / 1,061 | 4.52 | 724 / 931 | 4.06 |
| `crash` | 111 | 956 / 1,446 | 3.75 | 812 / 949 | 3.33 |
| `crash` | 112 | 955 / 1,161 | 3.77 | 816 / 965 | 3.50 |
| `crash` | 113 | 957 / 1,441 | 3.93 | 810 / 1,005 | 3.43 |
| `liars`, 40 s | 121 | 2,661 / 5,216 | 5.44 | 956 / **2,803** | 5.01 |
| `liars`, 40 s | 122 | 2,015 / 4,622 | 4.71 | 926 / **2,778** | 4.81 |
| `liars`, 40 s | 123 | 1,634 / 3,217 | 4.51 | 902 / 1,862 | 4.49 |

On that machine two of the three short `liars` runs miss 2,500, and committed 8% and 5% less than
was offered within the timed part. It has 27 cores busy, and little left for the first seconds of lying.

## On 19 machines of 8 cores

Eight validators on each, and the venues on eight small machines more. They are virtual machines of
mixed processors, whose traffic passes through tunnels that use their own cores. The targets for p99
were 1,000 for `standard`, 1,200 for `outage`, and 1,500 for the rest.

| Workload | Seed | Committed of offered | p50 | p99 | Max | Worst venue | Stall | µs | MB |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| `standard` | 51 | 39,458 of 40,000 | 549 | 699 | 717 | 717 | 378 | 2.97 | 430 |
| `aligned` | 51 | 40,000 of 40,000 | 585 | 734 | 761 | 761 | 551 | 2.86 | 431 |
| `crash` | 51 | 39,252 of 40,000 | 810 | 999 | 1,090 | 1,090 | 423 | 2.40 | 430 |
| `liars` | 51 | 39,400 of 40,000 | 661 | 1,329 | 1,528 | 1,528 | 457 | 3.95 | 430 |
| `single-signed` | 51 | 39,439 of 40,000 | 725 | 1,179 | 1,381 | 1,381 | 495 | 8.26 | 537 |
| `outage` | 1 | 40,033 of 40,000 | 569 | 726 | 860 | 792 | 381 | 3.12 | 643 |

`single-signed` had one core a validator, not the two allowed. `outage` ran for 720 s at `0220179`,
through checkpoints and pruning. The killed and the wiped validator were current 7.6 and 7.9 s after
they came back. A validator holds two states while it takes in a checkpoint, hence the memory.

With the machines in eight sites, and the network supplying the delays in place of the transport:

| Workload | Seed | Committed of offered | p50 | p99 | Max | Worst venue | Stall | µs | MB |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| `standard` | 52 | 39,913 of 40,000 | 569 | 722 | 746 | 746 | 296 | 2.95 | 429 |
| `liars` | 52 | 39,418 of 40,000 | 705 | 1,588 | 2,007 | 2,007 | 595 | 3.85 | 446 |
| `liars, 45 s` | 22 | 39,006 of 40,000 | 759 | 2,130 | 2,667 | 2,667 | 1,152 | 3.88 | 430 |

**Here `liars` misses 1,500.** Short runs with the built-in delays gave 1,395 to 1,427, so it is not
only the run's length. We did not find the cause. Real delay also slows TCP's first bytes on a quiet
link, which the transport's does not, and repairs use such links. In these runs the venues were
still connecting when the warm-up began.

### Rising load

| Workload | Seed | Committed of offered | p50 | p99 | Max | Worst venue | Stall | µs | MB |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| `standard` | 51 | 39,458 of 40,000 | 549 | 699 | 717 | 717 | 378 | 2.97 | 430 |
| `standard` | 51 | 191,878 of 200,000 | 594 | 797 | 964 | 964 | 302 | 0.95 | 449 |
| `standard` | 1 | 408,228 of 400,000 | 652 | 1,012 | 1,086 | 1,086 | 233 | 0.68 | 603 |
| `standard` | 1 | 532,584 of 500,000 | 936 | 5,621 | 6,876 | 6,876 | 564 | 0.72 | 848 |
| `standard` | 1 | 674,732 of 800,000 | 6,886 | 16,738 | 20,699 | 20,699 | 1,228 | 0.75 | 1284 |
| `standard` | 1 | 374,376 of 1,000,000 | 20,578 | 45,190 | 47,425 | 47,425 | 925 | 0.98 | 1048 |

![Cycle time and committed rate against offered load](figures/load.svg)

The second run is of 40 s and the last four of 25 s; 400,000 and 800,000 are of `59d3dcd`. An earlier
25 s run at 200,000 gave 778. The knee lies between 400,000 and 500,000. At 800,000 the committed
rate holds and venues are told to retry. **At a million it falls**: see [the journal](../decisions/025-overload.md).

### Faults

Runs of 25 to 45 s, with 49 validators doing what the name says. Where the quorum is lost, the wait
includes the time without it. All but `equivocate` and the power cut are of `59d3dcd`.

| Workload | Seed | Committed of offered | p50 | p99 | Max | Worst venue | Stall | µs | MB |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| `silent` | 1 | 40,543 of 40,000 | 824 | 1,255 | 1,773 | 1,773 | 293 | 2.33 | 429 |
| `silent-anchor` | 1 | 40,712 of 40,000 | 605 | 817 | 854 | 854 | 474 | 2.85 | 430 |
| `slow` | 1 | 40,738 of 40,000 | 645 | 1,173 | 1,462 | 1,462 | 659 | 2.81 | 430 |
| `equivocate` | 1 | 40,084 of 40,000 | 941 | 2,929 | 3,330 | 3,330 | 1,279 | 4.05 | 430 |
| `withhold` | 1 | 40,491 of 40,000 | 826 | 2,136 | 2,220 | 2,220 | 1,121 | 2.68 | 431 |
| `censor` | 1 | 40,824 of 40,000 | 566 | 863 | 909 | 909 | 219 | 3.07 | 431 |
| `forge` | 1 | 40,123 of 40,000 | 751 | 1,348 | 1,490 | 1,490 | 610 | 3.41 | 431 |
| `flood` | 1 | 39,835 of 40,000 | 1,046 | 2,216 | 2,360 | 2,360 | 1,184 | 8.87 | 445 |
| `partition` | 1 | 40,517 of 40,000 | 621 | 5,810 | 6,142 | 6,142 | 4,858 | 2.49 | 431 |
| `restart-all` | 1 | 39,280 of 40,000 | 599 | 3,938 | 4,068 | 4,068 | 2,583 | 4.08 | 430 |
| `restart-staged` | 1 | 40,442 of 40,000 | 1,220 | 12,818 | 13,050 | 13,050 | 11,862 | 4.50 | 452 |
| `wipe` | 1 | 39,249 of 40,000 | 606 | 1,006 | 1,267 | 1,267 | 304 | 3.57 | 435 |
| `rollback` | 1 | 39,249 of 40,000 | 605 | 1,066 | 1,134 | 1,134 | 347 | 3.49 | 437 |
| `standard, power cut` | 31 | 40,406 of 40,000 | 579 | 7,168 | 7,340 | 7,340 | 6,207 | 4.13 | 429 |

- `equivocate` **stalled** at `59d3dcd`. This is the run after the fix, `f196f2d`.
- `partition` cuts off 50 and then 75. Nothing sent meanwhile committed before a heal, and receipts
  flowed again 68 and 271 ms after.
- After `wipe` and `rollback` all 49 were current within 5.7 s.
- In the **power cut** all 19 machines lost power at once, with their unsynced writes. Every earlier
  receipt was still in the chain that came back.

On a small committee, at the same load and on one machine of 4 cores:

| | |
| --- | --- |
| `outage`, 13 validators of which two `forge`: by checkpoint | current in 7.6 s with the old disk, 9.6 s with none |
| The same with no checkpoints: by ranges of heights | 11.4 s and 13.6 s |
| 30 minutes of `standard`, 7 validators, `retention_mb=600` | p99 697; memory 280 to 313 MB after 90 s and 308 to 330 at the end; disk at most 521 MB |

The first tries at those two `outage` runs failed: the lab had given a validator a port inside that
machine's ephemeral range, and it was taken when the validator came back. `6e4a473` fixed that.

### Runs that gave no figure

Several runs on the 19 machines were cut off by our own time limit while the venues were still making
their last checks, and left no report: two of `liars` on a design that was then removed, one at
600,000 tx/s, and both runs with anchors drawn from anyone. The last two were repeated with more time
for those checks, and are in [the journal](../decisions/021-anchor-schedule.md). Early `liars` runs on one
machine, before the fixes in the journal, gave p99s of 5 to 8 s, or ran out of memory, or left lines
unanswered.

## Where the time goes

`standard` on the 19 machines, against `journal/measurements/scripts/latency_model.py` with four well-placed anchors.

| Stage | Measured | Model |
| --- | ---: | ---: |
| Cutting and signing the cycle | 3, at p99 23 | 0 |
| A round | 107 | 99, or 103 with 4 ms of work a hop |
| Waiting for the next vertex | up to a round | the same |
| Being cited by an anchor, voted on and certified | 4 rounds; 5 if the next anchors miss it | the same |
| Of each round, syncing the log | 1 to 10 | 0 |
| Executing the height and hashing | 1 to 6 | 0 |
| Gathering 50 signatures | about 60 | delay alone |
| **In all, p50 / p99** | **549 / 699** | 523 / 668 with that work |

So delay is nearly all of it, and the p99 is set by São Paulo, Mumbai and Sydney, whose vertices
sometimes take the fifth round. On one machine a fifth of the validators' CPU is execution and the
root, a fifth is signatures, and most of the rest is moving and accepting 1,400 vertices a second.

## Size

`standard` on the one machine, with 10, 50, 100 and 150 validators. The first three are of 30 s.

| Workload | Seed | Committed of offered | p50 | p99 | Max | Worst venue | Stall | µs | MB |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| `standard` | 5 | 39,556 of 40,000 | 442 | 587 | 593 | 593 | 383 | 1.85 | 300 |
| `standard` | 5 | 39,486 of 40,000 | 519 | 654 | 698 | 698 | 330 | 1.84 | 296 |
| `standard` | 5 | 39,385 of 40,000 | 533 | 676 | 692 | 692 | 220 | 2.41 | 363 |
| `standard` | 41 | 40,003 of 40,000 | 575 | 726 | 774 | 774 | 401 | 3.04 | 430 |

![CPU, bytes and cycle time against the number of validators](figures/size.svg)

### What breaks first, on paper

The code allows 256 validators, a constant that sizes its bitmaps. Past that:

| For each validator | 150 | 500 | 1,000 |
| --- | ---: | ---: | ---: |
| Vertices received a second | 1,400 | 4,500 | 9,000 |
| CPU for them, at about 35 µs each plus a hash that grows with `n` | 0.05 cores | 0.2 | 0.5 |
| A vertex's overhead | 193 B | 290 | 420 |
| Uploading one 64 kB vertex at 1 Gbit/s | 76 ms | 260 ms | 510 ms |
| A receipt's certificate | 3.3 kB | 11 kB | 22 kB |
| Guesses sent in the first round of twins | 0.7 MB | 8 MB | 32 MB |

**At 500** it is the upload. A proposer sends its batches to everyone itself, which would take longer
than two rounds, so the vertices that carry batches would always be late. It needs erasure coding or
a relay tree. **At 1,000** the repair of twins, which is quadratic for each validator, would stall
the chain for seconds, and empty vertices alone take half a core. Certificates would want BLS.
