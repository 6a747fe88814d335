# Attacking the witnesses of a draft

An independent check attacked [a draft's quorum](../bugs/time/cut-off-validators-take-an-old-draft.md), [the notes](../bugs/time/starts-end-good-drafts.md) and [the limit on a fast clock](../bugs/time/skewed-clocks-end-drafts.md).
It found [a witness that lost its log](../bugs/time/a-restored-witness-reports-nothing.md), [one that a boot made forget](../bugs/time/a-boot-forgets-a-known-loss.md), and [a far validator that keeps drafts out](../bugs/time/far-validator-keeps-drafts-out.md).
It also [checked the changed tests](checking-the-changed-tests.md#the-tests-that-changed-with-notes-and-witnesses).

| Tried | Result |
| --- | --- |
| 40 drafts before each plain batch of the same venue, beside `f` liars, in memory | The plain batch took 0.4 s, as with none. |
| By reading: a false flag, and weights near 2^31 | Every encoding has one meaning, and a false id gets only the liars' acknowledgements. |
| By reading: memory for parcels that wait | They count towards their carrier's limit, and are collected like any other. |
| By reading: dates and lives that peers would hold back, with right clocks | The chain's time passes such a draft, and its parcel is then acknowledged. |
| By reading: the limit on a fast clock | Nothing found. |
| By reading: [A7's four cases](../bugs/time/A7-clock-jump.md#what-is-left) | The last was claimed too widely, and is now narrower. The third is argued for a vote that is delayed. It was not shown for liars that hold back their own acknowledgements until after a stall. Nothing found in the other two. |

Not tried: floods of heavy drafts from many venues, and committees of over 13.

## A later check of the last fixes

| Tried | Result |
| --- | --- |
| In memory, a second start at 12 moments after a wipe, and after a copy | One let a late draft commit: 600 ms after the wipe. [Mended](../bugs/time/a-restored-witness-reports-nothing.md). |
| Floods in the limiter's model, with each carrier's own part always on | Bounded, but [it costs more than was said](../bugs/mempool/liars-use-up-a-venues-limit.md). |
| Taking out the fixes for a restore's gap, a NUL (Rust and Go), a venue with no account (SQLite), a panic's message and the order of a credential's clocks | Each one's test failed. |
| By reading, those five | A folder from before two histories parted [takes either](../bugs/disks/restore-across-a-gap.md#what-is-left). Nothing else. |

## What a draft's quorum costs
Real processes on one busy machine, with the network `world`, 500 transactions a second for 24 s, and every line co-signed. Each figure is one run's cycle time, in ms. Before is `c725592`, and after is `05d6441`.

| Workload | Validators | Median, before | After | 99th percentile, before | After |
| --- | --- | --- | --- | --- | --- |
| `standard` | 13 | 600 | 598 | 706 | 703 |
| `crash` | 7 | 945 | 955 | 1,184 | 1,205 |
| `crash` | 13 | 818 | 856 | 1,067 | 1,108 |
| `liars` | 7 | 866 | 918 | 1,123 | 1,214 |
| `liars` | 13 | 777 | 782 | 1,127 | 1,145 |

Under `restart-all`, with every other line co-signed, the longest cycle went from 3.6 to 2.6 s at four validators, and from 5.2 to 3.0 s at seven. Both commits have the notes, and neither [waited for 20 s](../bugs/time/undated-batches-seem-old.md).
With the two fixes above, that workload passed again at seven. So did co-signed lines under `wipe`, `rollback`, `dark`, `slander`, `orphan`, `withhold-parcels` and `all-liars`, at 7 to 13, where no cycle took over 1.7 s.
In a run with real processes that started again around clocks that were set back, none of 321 late drafts committed.
