# Gathering a cycle's slices

**This is not in the product.** It was ready too late for protocol 10, and protocol 11 [gathers in another way](../decisions/151-slices-wait-beside-the-ledger.md). [The patch](gathering.patch) applies to `480ba956`.
There it passed the tests of the types, ledger, consensus, validator, simulator and client, the command's netting tests, and `.ci/differential`. The rest of `.ci/run` was not run, and it has no vectors yet.

**The design:** A large netted cycle goes as small slices through many carriers. Each parcel's id says which slices it holds, and a height takes them only when it can take them all.

**Its cost:** A new field in a batch and in a parcel's id. A slice whose fellows never come waits about 17 rounds. A lying carrier can still split such a cycle, and at 150 validators the p99 is 10 to 18% over `standard`'s.

## The problem
[Joining](../decisions/123-slices-join-in-the-ledger.md) met its targets only with coded parcels, which real chains do not get. With carriers, a cycle of 100,000 settled 78% where one net settles 94%.
At 150 validators `netting` had a p99 of 1.4 to 2.0 s, against 0.74 for `standard`.

Both have one cause. Chained slices took one carrier, since only one queue kept their order. At 150 validators and 1 Gbit/s, that carrier needs at least 3.9 s to send 100,000 trades of
33 bytes to everyone, and may have only 1 MiB unordered. So no design with one carrier can do it.

## The options
| Option | Verdict |
| --- | --- |
| One carrier sends the cycle as one parcel | Not built. It has the 3.9 s above, and each validator would have to accept 14 MiB from each of 150. |
| Spread the slices, and let the ledger sort a height's | Not built. Parcels that leave together still fall in two heights, and the early ones would be dropped. |
| Hold slices in the ledger's state | Not built, for [the reasons given before](../decisions/123-slices-join-in-the-ledger.md#the-options). |
| **Spread the slices, and let their parcels wait for each other** | Chosen. A parcel that is ready and waits is nothing new: a full height leaves such. The rule keeps no state, and the ledger does not change. |
| The same, and cut every cycle of over 1,024 trades | Measured below. It is the `is_whole` of `Cycle::netting`, set to false. |

## How it works
- **The venue asks,** by signing `index` and `count` in each batch. Nonces alone would nearly do, but then a cycle too heavy for a height, or a program that sends one slice at a time, would wait in vain at every step.
- **A carrier packs consecutive slices by themselves,** so that nobody else's batch waits with them. They take turns with its other parcels, as batches with deadlines do.
- **A height takes a cycle whole or not at all,** and leaves out copies. Two cycles that do not fit one height take one each.
- **The wait ends** when a parcel has used three quarters of its life. All that is ready of its cycle then goes, in order. So nothing can lapse for this rule alone, and the argument for liveness stands.
- **Two windows had to give way,** since each waited for an answer that needed the rest of the cycle. The client admits the rest past its limit on what is out. The rate limiter counts slices under way at half.
  It counts what was lately certified in full, so by its own arithmetic a steady flood gains a tenth.

## Figures
`tidewater-lab measure netting --seeds 7100..7104`, and likewise for the other rows. Nothing was tuned on these seeds. Each figure is one seed's p99 of cycle time, in simulated ms, at 40,000 trades a second.
Gross settlement would settle 57 to 58%.

| | `standard` | `netting`, before | **Gathered** | Settled before | **Gathered** |
| --- | --- | --- | --- | ---: | ---: |
| 31 validators | 737, 726, 725, 731 | 810, 786, 736, 811 | **737, 734, 735, 755** | 86 to 89% | **93%** |
| 150 | 743, 741 | 1,424, 1,988 | **826, 865, 813, 876** | 85 to 86% | **92 to 94%** |
| 150, cutting every cycle | 743 | | 730 | | 92% |
| 31, `netting+crash` | | 1,557, 1,179, 1,050 | **1,066, 1,051, 1,053** | 88% | **92 to 93%** |
| 31, `netting+liars` | | 1,659, 1,053, 1,141 | **1,123, 1,010, 1,330** | 88% | **93%** |
| 31, `netting+besieged` | | 1,660, 1,424, 1,281 | **1,408, 1,461, 1,390** | 87 to 88% | **92 to 93%** |
| 16, at 150,000 a second | | 5,404, 4,251 | **1,344, 1,187** | 83 to 84% | **94%** |

In the last row the largest venue's cycles have 64,000 to 128,000 trades, and gross settlement would settle 65%. There the dropped and repeated batches fell from over 50% of the load to 2 to 5%.

**The target of 10% is met at 31 validators, and missed at 150,** where `netting` is 10 to 18% slower. On the two seeds that I looked into, the slowest cycles there were all single nets.

On [four real processes](../measurements/netting-100000-trades.md), 100,000 trades settled 96 to 99%, where they had settled 80 to 82%.

Cutting finely, by itself, gains nothing: with one carrier it gave 818, 850, 762 and 816 ms at 31 validators, and settled 87 to 88%.

## What went wrong
I took a field that is nearly always absent to be free. But a parcel's id grew from 56 to 64 bytes of memory, and the budgets for vertices counted that. Two fault tests failed: a returning validator
did not catch up in its allotted round trips, and a stock of twins passed its bound. Budgets now charge the old 56, so every rule acts as before, and what they hold may take up to a seventh more memory.

## What stays open
**A lying carrier can split a cycle,** by packing a slice with something else, or by naming an old round. It could before too. Making the first invalid is easy. The second needs a wait that is counted from
acknowledgements, and then a slow honest parcel could lapse for ever. A split only settles fewer trades, so I kept the simple rule for liveness.

**So a cycle that fits one `net` is not cut,** although cutting it meets the target at 150. Its one carrier needs up to 0.3 s to send it there. That is the price of a promise that most venues would want more:
no validator can change which trades of an ordinary cycle are netted together.

**A hostile venue can leave cycles unfinished,** and so hold its carriers' windows for 17 rounds in place of about 3. That weight counts against its limit all the while, and others' batches go to standbys. This was not run.

**A cycle of over 14 MiB of weight is not gathered,** and takes one carrier as before. A height holds 16.
