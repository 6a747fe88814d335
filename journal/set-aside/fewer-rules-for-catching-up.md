# Fewer rules for parcels and for catching up

## The problem
[The last pruning](../decisions/079-pruning-the-defences.md) left 42 mechanisms and 108 numbers, against targets of 30 and 90. This page is the share of parcels and finality: **four mechanisms and six numbers went.**

| Gone | In its place | What is lost |
| --- | --- | --- |
| Resting a source of history that was false or slow, and doubling its timeout | A false answer is nonsense like any other, and its sender is ignored. A slow peer has one request at a time, which lasts 5 s. | A link must bring a slice of 2 MiB in 5 s, where it had up to 30. A forger is left alone for 5 s and passed over for 10, where it was left alone for 10. |
| Asking every peer whose vertex is stuck for the next height | The rule by which vertices and parcels are fetched: twice as many peers after each wait. It is the same rule, but three pieces of code. | Up to 0.6 s more when one honest validator alone has a height. The old rule was [a cause of the regression after a pause](coming-back-quietly.md). |
| Reading the small parcels of a carrier that is in debt | Nothing | An honest carrier that has overspent is unread until it has repaid, at 56 kB a second, and its venues use their standbys meanwhile. |
| One bound on the relayed vertices in a step, and another on the parcels | One weight for both. One parcel is always checked. | Nothing that we saw |

| Numbers | In their place |
| --- | --- |
| `MAX_UNDER_WAY`, `MAX_READY_BYTES`, `ASSEMBLY_BYTES`, `MAX_BEING_CHECKED` | One window of 16 slices, which is 32 MiB. A long answer that must wait for room begins again. |
| `step_relays` | `step_weight` |
| `MAX_WAITING` | One parcel waits for each slot, since only one could be acknowledged. |
| `HEIGHTS_FETCHED_FOR` | Parcels are fetched for every ordered height, and for none while heights are being fetched. |

## How we judged
By `measure` and by a sweep, since [either alone has misled us](../decisions/079-pruning-the-defences.md). The figures are our own.

```sh
tidewater-lab measure NAME --validators 64 --scaled --rate 2000 --seconds 12 --fault-at-s 2 --seeds 0..2
```
| Cycle p99, ms, for each seed | `34ef07c` | With a draft of `341aa3e` |
| --- | --- | --- |
| `outrun` | 2,464, 1,939 | 2,464, **2,227** |
| `stuff-bytes` | 900, 1,001 | 859, 1,001 |
| `withhold-parcels` | 1,211, 1,200 | 1,208, 1,200 |
| `smother`, `burden`, `withhold` | 1,791, 2,235; 2,242, 3,496; 1,875, 1,206 | The same |
| `besieged`, `dark`, `wipe`, `flood`, on seed 0 | 1,467; 1,113; 1,055; 998 | The same |

Honest carriers run into debt by making copies, so we also compared runs that make many.

| | Copies for each transaction | `34ef07c` | The draft |
| --- | --- | ---: | ---: |
| `standard --validators 16 --scaled --jitter-ms 600 --loss-percent 2 --rate 10000` | 1.1 | 7,755 | 7,507 |
| `standard --validators 16 --uplink-mbit 20 --rate 60000 --seconds 12` | 0.3 | 4,512 | The same |
| `standard --validators 7 --execution-slowdown 10 --rate 360000 --seconds 10` | 0.1 | 16,449 | The same |

At `58e2466`, 2,060 seeds passed and none failed (`scripts/sweep.py DIR --validators 4..=20 --seeds 3000 --first-seed 500000`, stopped early). Four took over two thirds of their bound, and are not traced. Seed 202578 at 16 validators, for which the rule for debtors
was added, passes, though its plan has changed since. No liar of ours tries to put an honest carrier in debt, which it could do by copying that carrier's batches first.

## What we kept
**One fetcher for vertices and parcels.** They share the doubling and nothing else. A vertex is asked of the peers that sent something resting on it, one request at a time. A parcel is asked of those who acknowledged it,
quickest first, and [that ranking mended three slow seeds](../decisions/076-quiet-validators.md#a-withheld-parcel). One type for both would have had two of everything.
