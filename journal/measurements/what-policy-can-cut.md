# What policy can still cut

With the commit rule frozen, we traced each wait that misses its target, to see what a validator's or a client's own choices could take off it.
Two changes were kept: [carriers first](../decisions/510-carriers-first.md), and [fewer copies after a crash](../decisions/511-standbys-allow-for-the-dead.md). **Neither meets a target.** This page has what stands in the way, and what lost.

Figures are the simulator's, in ms, unless marked. [The patch](../set-aside/wait-trials.patch) applies to `ee804180`, and has each trial behind the variable `TRY`.

## The healthy wait
The target for p99 is 700. The patch's `linger_model.py` has only distances, 2.5 ms for a sync and the rule's hops, at 150 validators. With the best leaders it gives **613 and 704**, and with middling ones 667 and 759.
The simulator gives about 650 and 755. So the target needs fewer hops.

A validator near the middle of the world signs sooner than anyone needs its vertex. If it lingered, that vertex would acknowledge later parcels. We expected 50 ms from that with 49 down.

| The model's p50 / p99 | Healthy | 49 down | 49 down, with syncs of a random 8 ms more |
| --- | --- | --- | --- |
| As it is | 613 / 704 | 911 / 1,025 | 1,113 / 1,393 |
| The leaders linger for 15 ms | 639 / 746 | | |
| Everyone uses 30% of its slack | 658 / 765 | 899 / 1,016 | 1,174 / 1,535 |
| 80% of it | 653 / 745 | 886 / 1,004 | 1,599 / 1,961 |

A young parcel needs 75 acknowledgements, and so some of the far validators', which have no slack. And slack is what absorbs a slow machine. It was not built.

## With 49 down
The target is 1,100. A round waits for every survivor, so São Paulo and Sydney set its pace: 155 ms by light, and 166 in the simulator. A cycle is about six rounds, so p99 is 1,070 before any onset.
The last column above shows what uneven machines add: rounds of 207 ms. Real ones [took 245](where-the-time-goes.md). No choice of a validator's can leave out a vertex that the quorum needs.

## The onset
These are the median times between a validator's vertices, from the last healthy round on. Each is of `--seconds 5 --fault-at-s 3 --trace`.

| | Rounds | Longest cycle |
| --- | --- | --- |
| `crash`, 150, seed 1. The leaders live. | 118, 194, 207, 151, 182 | 1,174 |
| `crash --with-leader`, 64, seed 2 | 113, **346, 355**, 175, 172 | 1,660, and the next 1,343 |
| `dark-regions`, 64, seed 1 | 114, **340, 249, 253**, 182 | 1,427 |

- **The last vertices of the dead** cost about 70 ms, in the first row.
- **Each dead primary** costs up to 180. The second is awaited too if it signed in the round before, since its next vertex may have reached others.
- **A dark region's venues** have a part carried after 170 to 190 ms, and at worst 480: a hold, and slow start to a far standby.
- **A carrier that dies while it sends** leaves a parcel that its standbys have seen, and give 450 ms. That is our reading of the cycle of 1,660, whose last part was carried after 18 ms and followed earlier ones.

The trials are the mean longest cycle. The first two are `--validators 31 --rate 12000 --seconds 4 --fault-at-s 3 --seeds 0..8`.

| `TRY` | | Without | With |
| --- | --- | ---: | ---: |
| `gone`: a leader whose link has closed is not awaited | `crash` | 1,170 | **1,331** |
| `near`: a part always has a near recipient that is up | `crash` | 1,170 | 1,170 |
| | `dark-regions` | 1,448 | 1,446 |
| `promote`: a standby carries at once if the carrier's request fails within 260 ms | `crash`, 31, seeds 5300 to 5315 | 1,100 | 1,098 |
| | 64, 5400 to 5411 | 1,167 | 1,176 |
| | 64, 5100 to 5102 | 1,330 | 1,243 |
| | 150, the same | 1,250 | 1,225 |

`gone` confirms [the earlier trials](the-onset-of-a-crash.md): with every survivor needed, one split vote costs more than the waits save.
`promote` was measured in a tidier form, and nearly kept. It helps only the rare cycle that is stranded, and the 28 further seeds showed nothing for one more rule.

## A change of epoch
The target for `epochs-crash` is 2,500. The simulator gives 1,900, and real machines gave 3,054. This is the slowest cycle of `--validators 31 --scaled --rate 8000 --seconds 10 --fault-at-s 5 --seeds 1`:

| Since it was due | |
| ---: | --- |
| 2 | It is carried, just too late for the epoch's last anchor. |
| 850 | That height is certified, and the hand-over is signed. |
| 1,020 | A quorum's signatures have come. The new epoch begins, and it is carried again. |
| 1,906 | Its height is certified. Round 2 can acknowledge it, round 3's anchor order it, and two more commit that. |

That is about twelve rounds with no timer among them, and twelve of the real machines' 245 ms are 2.9 s. Sending parcels with the hand-over's signature would save one, but they are signed in an epoch that has yet to begin.

With `--ordering-slowdown 30 --uplink-mbit 300` the new epoch's first two rounds took 550 ms each, while validators took in all that had been cut off. By reading, each of those parcels comes twice, since a peer's first message of the epoch is greeted with our unordered parcels.
The greeting is needed only if the peer dropped them, which it does beyond 64 KiB. **That is the next thing to try.** Its share of those rounds was not measured.

## Giant cycles and auctions
The targets are 2,000 and 4,000, with 1,500 for cycles beside them. These are at 31 validators with seed 0, as the burst and the longest beside it. *Thin* is [the imitation of the real machines](../decisions/440-a-large-cycle-is-uploaded-once.md).

| | `giant` | `auction` |
| --- | --- | --- |
| No limits, at 64 | 1,929 / 844 | 2,699 / 1,460 |
| Thin | 2,521 / 1,083 | 4,041 / 1,856 |
| Thin, with `waits.min_round=17` | 2,490 / 1,061 | |
| Thin, with [the soonest carriers](../set-aside/soonest-carriers.patch) | 2,868 / 1,571 | 4,492 / 2,331 |
| Thin, with `--warm-uploads` | 2,142 / 1,403 | |
| Thin, with the two changes that were kept | 2,495 / 1,054 | 4,117 / 2,299 |
| Thin, with `--execution-slowdown 4`, and those changes | 3,044 / 1,284 | 6,253 / 2,352 |
| 150 real machines | 4,178 / 1,757 | 6,164 / 2,815 |

- **The two changes do nothing for bursts.** On seeds 5500 to 5503 the thin auction's mean went from 4,140 to 4,095, and the longest beside it from 1,993 to 2,077, with two seeds better and two worse.
- **[Quicker rounds for a backlog](../set-aside/quicker-rounds-for-a-backlog.md) can gain no more than the third row,** which has them all the time. Across the world a round takes 108 ms, so the least of 50 does not bind.
- **The soonest carriers now lose.** They are the near ones, whose thin uplinks then fill.
- **What stands in the way** is the venue's uplink, 650 ms for `giant`, and slow start to the furthest carriers, 380 more. The last part is carried after 1,540 ms, and commits in the usual time with its execution.
  In the auction every validator must receive, write and execute about 46 MB, and the last part is carried after 3,011.
- **At 2.2 µs for a transaction the simulator gives the real auction's time,** and the real machines [took 1.7 to 3.4](where-the-time-goes.md) at national size. Two million of those alone are over the target. That leaves 1.1 s of the real `giant` unexplained, and it wrote no timeline.
