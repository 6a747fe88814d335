# A million a second

## The problem
No run of 150 validators had used parallel execution, or more than 400,000 transactions a second, where p99 was 1,485 ms. A review put that down to the
largest venue's burst. Its cycle is three seconds of a fifth of the load: 7 MB at 400,000, and 17 MB at a million. It is also one cycle in 70, so it alone sets the p99.

**A million a second now holds for a minute, but only with four settings changed, and at a p99 of 1.9 s where the target is 1.5. With the defaults the chain fell into a slow state and stayed there.**
[Performance](../measurements/figures-before-protocol-10.md) sets each target beside its figure.

All figures are our own, from one run each on rented virtual machines whose processors differ by up to a factor of two. Their packets were of 1,500 bytes, and went through
tunnels that took up to two thirds of a core. *Across the world* means eight sites with the round trips of `world`, 4 ms of jitter and 0.1% loss. Times are in ms. Two builds were run, each just before a rebase:

| Build | Its code |
| --- | --- |
| T | `3cb1c0f` with `X=bdp,noaimd,nolead,lumps`, less the choice of BBR and the changes to routing that precede it in the history. From the fourth run of the knee on, also `nobacklog`. |
| H | `e231553`, less late certificates, the mends for a pause, and the later changes to standbys. It reports itself as `5034cf9`. |

## Slow start
A venue's connections are idle between its cycles. We tried three kinds of TCP, and `68054f5` between them, with 16 validators of 8 cores across the world at 400,000 tx/s for 24 s.

| In the order in which they ran | p50 | p99 | Longest | Duplicate share |
| --- | ---: | ---: | ---: | ---: |
| T, with CUBIC | 723 | 2,405 | 2,628 | 0.18 |
| `68054f5`, with CUBIC | 730 | 2,539 | 2,915 | 0.08 |
| **T, with BBR** | 723 | **1,178** | 1,424 | 0.15 |
| T, with CUBIC and `tcp_slow_start_after_idle=0` | 724 | 1,924 | 2,706 | 0.31 |

We had expected the last row to be the cure, as it is in the simulator. But CUBIC also shrinks its window for each stray loss, so a warm connection is not a wide one. BBR has a second merit: a
program can ask for it on its own sockets. Both client libraries now do (`cd92aac`). Where the kernel refuses, a venue gets the first row.

Two smaller changes are in H. A large cycle is signed on all cores (`2375490`): at a million a second that took the longest signing from 191 ms to 85 and 112. And the standbys' four copies leave later by 16 ms for each mebibyte of the
cycle (`e231553`), since a venue's machine sent only 1 Gbit/s. We did not run that change by itself. Parts were already of 64 KiB at most, in both libraries.

## 150 validators of 4 cores
Build H, across the world, with three execution threads, seed 101, and 40 s of which 30 are timed. The runs at a million took 70 s, of which 60 are timed.

| In the order in which they ran | Result | p50 | p99 | Longest | Small venues' p99 | Duplicate share | Peak MB |
| --- | --- | ---: | ---: | ---: | ---: | ---: | ---: |
| `standard`, 40,000 | Passed | 811 | 944 | 982 | 941 | 0.003 | 435 |
| `standard`, 400,000 | Could not check † | | | | | 0.028 | 715 |
| `standard`, 1,000,000 | **Failed** on memory | 2,984 | 37,753 | 51,467 | 4,599 | 0.454 | 1,872 |
| `standard`, 400,000 | Passed | 737 | 1,135 | 1,400 | 887 | 0.018 | 668 |
| `open-bell`, 400,000 | Passed | 749 | 1,286 | 3,106 | 916 | 0.021 | 890 |
| `crash`, 400,000 | Passed | 1,084 | 1,740 | 2,415 | 1,499 | 0.082 | 511 |
| `standard`, 1,000,000, with slower standbys and heavier heights | Passed | 942 | 1,935 | 2,836 | 1,535 | 0.003 | 1,398 |
| The first 10 s of `open-bell`, with `venue_window_mb=24` | Passed | 738 | 1,246 | 1,617 | 964 | 0.018 | 468 |

† Our own time limit stopped the two largest venues' machines while they were checking, so their lines are lost. They had drawn a distant source for the log, which over CUBIC gave about 1 MB/s. From the fourth
run on, the validators' machines therefore used BBR too. In the third we took seven pairs of sites' delays away 3 s after the last line was due, to hasten the check, so its longest waits are understated.

In most runs a few slow machines had not started in time, which the warm-up covers, and 33 validators were not current at the end of the third run, one of the fourth, and two of the seventh. Every line of every run but the second was answered, and every answer was checked.

### At 400,000, the largest cycle is still the tail
The nine slowest cycles are the largest venue's nine, at 1,078 to 1,400, and the next took 1,004. Their first receipts come after 730 to 910 ms, as anyone's do. The rest is the 200 to 300 ms over which their parts reach the carriers,
and the further heights that those parts then fall into. The rate limiter is not the cause: with three times its window, in the last run, the second and third such cycles took 1,246 and 1,285.

Nobody else pauses for that cycle any more. The small venues' p99 is 887.

### At the bell, it is the rate limiter
The largest venue's first cycle came 0.3 s after the bell, and weighed about twice the window of 8 MiB that a venue has on a quiet chain. The validators' logs show it leaving in three waves. Our model of the limiter says that it goes at once,
because there all carriers get their parts at the same instant, and send before they see each other. Real distant carriers get theirs later, and by then see that the window is full.

With a window of 24 MiB that cycle took 1,617, which is 1.16 times the longest of `standard`, where the default gives 2.2. **We left the default at 8,** since the window is also [what a hostile venue may put in front of everyone](../../docs/design/protocol.md),
and 8 is five times the largest cycle of the main job. A chain that expects 400,000 should raise it.

### At a million, copies feed themselves
With the defaults, the median cycle took about 1,050 ms for 22 s. Within four more seconds it was 3,400, and it stayed there until the load ended.

| | Before | After |
| --- | --- | --- |
| A round | 135 ms | 230 ms |
| Carried twice | | 45% of what committed, over the whole run |
| What heights of 16 MiB can order | 124 MB/s of weight | 73 MB/s |
| What the load and its copies weigh | About 50 MB/s | About 72 MB/s |

A standby waits two slow rounds for a parcel to become common. Under this load that is often too few, so it sends a copy. Copies slow the rounds, slower rounds order less, and more parcels are late. No validator's cores were full before
the fall: the ordering thread used 44% of one, and execution's main thread 15%. What tipped it at 22 s we do not know. The backlog then took some validators to 1,872 MB, where the lab allows 1,757.

The second design broke that loop in both places, with `--standbys 2 --step-ms 600 --node-set timers.acks_within_ms=1500 --protocol-set height_weight=50331648`. It committed 1,001,091 a second for the whole minute, at 1.06 cores for each validator.
We had one run for it, so we do not know which of the four settings are needed. **They are not the defaults,** because each weakens a defence: a liar that sits on a batch then costs 0.6 to 1.5 s, and a height may leave an honest holder three times as much to serve.
Nor do we know whether [the rules for carriers that we removed](one-window-for-a-carrier.md) would have fallen in the same way, since they were never run at this rate on real machines.

Its p99 has two causes. The largest cycle takes 2.0 to 2.8 s. And three times in the minute, for about 5 s, every cycle was slow, with a median of up to 1,500. We do not know why.

### At 40,000, the leaders decide it
Rounds took 157 ms from the first to the last, where the other healthy runs on the same machines had 110 to 115. The validators had started over ten seconds, and five leaders' slots were skipped. We take it that a badly placed validator
became a primary then and passed the review at round 64. Nobody complains of rounds under 210 ms, so it stayed. Our logs did not keep its number. This is 160 ms worse than the three earlier runs with one execution thread, and execution is not the cause: a height took about 2 ms.

## The healthy wait
We looked for 80 ms outside the commit rule. This is the simulator at `4a06ab0`, built before the rebase: `measure standard --validators 32 --rate 1000 --seconds 30 --seeds 0..2`.

| Cycle p99 | Seed 0 | Seed 1 |
| --- | ---: | ---: |
| As it is | 724 | 717 |
| A parcel is ordered on fewer acknowledgements (`--protocol extra_acks_percent=0`) | 713 | 719 |
| Every vertex is checked as it comes (`--tuning check_within=0`) | 716 | 723 |
| No least time between rounds (`--tuning waits.min_round=0`) | 719 | 723 |
| No loss and no jitter at all | 707 | 705 |

**Nothing outside the rounds is worth more than 15 ms.** The slowest cycles are mostly São Paulo's. They are carried within 2 ms, and the rest is six rounds. So 700 needs fewer rounds, or better placed leaders.

## The knee of 16 validators
Build T, with 8 cores each, no delay or loss, CUBIC, and 18 s of which 12 are timed. In the runs at 3,000,000 the smaller venues' machines began a few seconds late, within the warm-up.

| Offered | Execution threads | Changed | Committed | p50 | p99 | Longest |
| ---: | ---: | --- | ---: | ---: | ---: | ---: |
| 2,000,000 | 7 | | 2,004,192 | 380 | 1,615 | 1,857 |
| 2,000,000 | 1 | | 1,987,747 | 457 | 2,017 | 3,693 |
| 3,000,000 | 7 | | 2,988,310 | 514 | 8,125 | 11,151 |
| 3,000,000 | 1 | | 1,338,590 | 3,010 | 31,866 | 39,123 |
| 3,000,000 | 7 | `queue_mb=256`, `venue_window_mb=64`, `uplink_mbit=2500` | 2,928,408 | 662 | 10,440 | 11,531 |
| 3,000,000 | 7 | No standbys | 3,236,624 | 691 | 3,864 | 7,256 |
| 3,000,000 | 7 | Both | 2,777,046 | 734 | 5,257 | 7,984 |

With one thread the knee is at 2,000,000 or a little under: that thread was full on ten of the sixteen machines. With seven it is just about 3,000,000, and we would not call it met, since the largest venue was falling behind.

**The bottleneck has left execution.** With seven threads, execution's main thread was a third busy and the ordering thread over half. What binds is that a carrier has one parcel of 1 MiB in each round. That is 21 batches, so 16 carriers
bring 344,000 transactions a round. Rounds slowed from 50 ms to 75, and only 13 or 14 carriers sent in each, which leaves about 3,800,000. Larger budgets cannot change that, and did not. The next step would be heavier parcels, which is a change of protocol,
and opening them on another thread than the one that orders.

## The ordering thread has not won its time back
[Three pairs on one machine](../measurements/sixteen-threads.md#the-regressions) could not tell. So six quiet machines of 8 cores each ran three commits twice, in rotating order, by the network part of `scripts/compare_speed.py`.
That is four validators at 400,000 tx/s with one execution thread. These are the medians of twelve runs and their ranges, in ns for a transaction.

| | Ordering | Execution | The whole validator | Cycle p99, ms |
| --- | --- | --- | --- | --- |
| `4b490fc` | 181 (162–199) | 275 (225–294) | 631 (501–694) | 557 (510–607) |
| `68054f5` | 236 (201–298) | 345 (298–394) | 682 (585–798) | 743 (671–807) |
| T | **251** (220–327) | 263 (229–292) | 691 (595–873) | 711 (605–827) |

Execution is back, and ordering is 70 ns worse than at `4b490fc`. In a profile of each, a quarter of the difference is in the kernel, since the links now send packets of their own. A fifth of today's thread decodes transactions and keeps them for execution,
and a tenth seals and opens packets.

**Each transaction is decoded once** on a validator that only receives it. Profiles at 400,000 and 1,000,000 show the decoder on the ordering thread, and not among the busiest functions of any thread that executes. A validator to which
a venue hands the batch also decodes it in the API, and what does not fit 32 MiB while it waits is decoded again.

## The stall of 0.7 s
[On one machine](../measurements/one-machine.md#left), three of six runs had a stall of 706 to 740 ms. A review guessed at a leader that is briefly late. So we stopped a leader's process twelve times in each run, for a fixed time, with 40 validators on `internet` on a quiet machine of 8 cores.

| Stopped, and for how long | Gaps of over 400 ms between heights | How long they were |
| --- | ---: | --- |
| T: a validator that is no leader, 400 ms | 0 | |
| T: the leader, 150, 250, 350, 450 and 600 ms | 0, 1, 5, 3 and 1 | 451 to 508 |
| `68054f5`: the leader, 300, 350, 400 and 500 ms | 1, 3, 4 and 3 | 436 to 548 |

Every such gap had one slot that was skipped indirectly, and no slow sync. **So a leader that is late by a quarter of a second does cause a stall of one fixed length, whatever its lateness: about four and a half rounds.** A fixed length is what was seen.
But at that machine's rounds of 119 to 145 ms it would be 0.55 to 0.65 s, which is a little short, and we have still not caught one of the original stalls with logs. So the cause is likely, and not proved.

We tried to catch one with all 150 on five machines of 8 cores. The tunnels took the cores that the validators needed, rounds took seconds, and almost nothing committed. A shorter run with the old rules for carriers did not finish either, and its validators
passed the bound on memory after 39 s. That says only that 40 cores are too few.

## Wrong guesses
- *That the machines' network would be the limit.* One sent 3 Gbit/s of UDP in bursts.
- *That larger queues and windows would move the knee.* They made the tail longer.
- *That the scaled simulator would show the fall at a million.* It gave a p99 of 1,338. It has no cost for a packet, so copies hardly slow its rounds.
