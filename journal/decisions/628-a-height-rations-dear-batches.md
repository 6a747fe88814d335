# A height rations its dear batches

**State:** in force
**Area:** ledger
**Decision:** From protocol 13 execution prices a large height's batches by the ledger's profiles. What they cost beyond their weight may come to one more `height_weight`, shared equally by venues. The rest is not listed, and is sent again.
**Cost:** A height of over 26,000 ordinary transactions decodes about one batch in twelve twice. A venue whose batches reach over 500,000 meters and funders in one height sends some again, and is told `after_unused`, as for any batch that validators have no room for.

## The problem

[A `settle` could cost 19 times its weight,](../bugs/ledger/cpu-beyond-weight.md) and lying carriers obey no rate limit.

## The options

| Option | Verdict |
| --- | --- |
| A higher weight | [Tried.](../bugs/ledger/cpu-beyond-weight.md#charging-the-worst-cost-in-advance) A dear transfer and an ordinary one have the same bytes, so it slows both. |
| Make the dear cases cheap | Not built. A wide `settle` that read its profiles as a `net` does would still cost seven times its weight. |
| Ordering caps a height by the profiles | It runs ahead of execution, and may not hold the parcels. |
| Drop the excess in the ledger | Replay, audits and the Go ledger would all have to price, and old clients know no new reason. |
| Price by the rate limiter's `Tariff` | That depends on how pages are stored, which differs between validators. |
| Price every batch of a large height | Built first. With blocks of 100,000 of `standard` it took CPU from 218 to 305 ns a transaction, nearly all for a second decoding. |
| **Price a sample of batches, and all only if that is high** | Chosen. Batches that could fill the cap `k` times escape with a chance of e^(−2k). The draw depends on the whole list and on the height's time. |

A batch's own weight is taken off its charge, so one whose every debit has a funder of its own is still free, and is never left out. Batches that are released from waiting are charged again, or a venue could pile 64 MiB up and release it at once.

## What it gains

CPU milliseconds for a full height of `settle`s among a million members, from `cargo run --profile checked -p tidewater-executor --example net_costs`. It is one run, at a load of 210 on 32 cores, so the figures are high.

| Members | Whole | Rationed |
| --- | ---: | ---: |
| Plain | 131 | 150 |
| 16,384, each with a funder and two meters | 1,982 | 310 |
| Scattered, likewise | 3,335 | 440 |
| The same, in trades of 16,384 postings | 8,922 | 787 |
| Scattered, with a meter each and one funder | 1,905 | 494 |
| The same, in trades of 16,384 postings | 6,168 | 1,092 |

So the worst height still takes about eight times a plain one, where it took 68. Those plain trades mostly fail, and so hash little.

## What it costs

CPU nanoseconds for each transaction, by `tidewater-lab exec DIR --threads 1 --block 100000`, with 5,000,000 accounts. These are the ranges of four alternate runs, in the same profile and under the same load. No difference shows through that noise, and every transaction committed. Blocks of the usual 5,000 are too small to be priced.

| Workload | Before | After |
| --- | ---: | ---: |
| `standard` | 268–305 | 235–283 |
| `capped` | 302–394 | 322–385 |
| `netting` | 375–462 | 314–471 |

None of this was measured on real validators among liars.

## What is not priced

Pages that amendments make validators hash again, and the pledges that the end of a halt rewrites. Both are bounded by what venues have opened, within their quotas. A net in slices is charged as they are ordered, and not again when it runs, since it costs at most three times its weight.
