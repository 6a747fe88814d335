# Cycles run in order

**State:** partly superseded by [330](330-early-batches-wait.md)
**Area:** clients
**Decision:** A cycle's batches are chained by default, and order is no part of the cycle's digest.
**Cost:** An ordered cycle takes one carrier, so a very large one is slower. Under an id that is really reused, a cycle is tried twice.

## The problem
[Covered payments failed at random](../bugs/clients/a-cycle-ran-out-of-order.md), because order had to be asked for. But the first release hashed that choice into the
cycle's digest. With only the default changed, every id that it had begun would answer `id_reused`, and a half-paid one could never be finished.

## Recognising old ids
| Option | An old default id | An old `--ordered` id | An old standby beside a new client |
| --- | --- | --- | --- |
| Keep order in the digest, and try the other if refused | Sent twice | At once | Gets `id_reused` |
| **Take order out of the digest, and try the marked one if refused** | At once | Sent twice | Agrees, unless it says `--ordered` |
| Read the venue's leaf first | One more round trip for every cycle | The same | As either |

The leaf also forgets the digest once an id is whole. Only the second option was built. Trying twice is safe, because the ledger lets one digest have an id.
If both are refused, the first refusal is the answer: between the tries, another machine may have begun the same cycle under the first digest.

What is left of an id that was begun in no order is signed again with `after`, so the rest runs in order.

The first release's own program began cycles of a million, with and without `--ordered`, and was killed part way or left to finish. With its journal and without,
the new one finished each, and each paid exactly a million.

## What order costs
Milliseconds for a cycle of four-posting trades, in the lab, at 7 validators on `world`. The machine was busy, so the figures are rough. In `dark` the venue's nearest validator
is cut off 100 ms after the first cycle is due.

| Transactions | Unordered | Ordered | Unordered, dark | Ordered, dark |
| ---: | ---: | ---: | ---: | ---: |
| 25,000 | 637 to 743 | 551 to 790 | 812 to 1,199 | 949 to 1,230 |
| 100,000 | 787 to 1,022 | 759 to 1,277 | 922 to 1,173 | 944 to 1,713 |
| 1,000,000 | 3,979 to 4,552 | 9,516 to 13,607 | 4,915 to 5,439 | 11,677 to 11,800 |

Three changes followed.

| Change | Measured |
| --- | --- |
| One carrier takes the whole chain. Each 2 MiB had gone to the next validator by distance, and so round the world. | A million took 7,072 to 7,595 ms, from 9,516 to 13,607. The client's window came with it. |
| A long part's holds grow with its size. Standbys had copied its later batches while the first were still leaving. | See below. With `f` liars at 150, a carrier that sits on 25,000 should now cost 1 s, and not 130 ms. That was not run. |
| When a long part's carrier is down, its first standby carries at once. | Dark, 25,000 took 815 to 1,431 ms, and 100,000 took 957 to 2,748. The slowest of each is the one that the cut hit. |

**In a large committee order costs much more,** because one carrier uploads the cycle to everyone. Seven validators with `uplink_mbit = 40` have about what each of 150 has for a peer at 1 Gbit/s:

| Transactions | Unordered | Ordered | Ordered, with holds as at 150 |
| ---: | ---: | ---: | ---: |
| 25,000 | 934 to 991 | 1,421 to 1,518, with 2.9 wasted copies | 1,205 to 1,225, with none |
| 100,000 | 1,285 to 1,341 | 5,141 to 6,401, with 3.7 | 4,058 to 4,978, with none |

No client can mend that. The ledger drops a batch that is ordered before the one that it follows, and different carriers' parcels are ordered as they happen to arrive.
Sending the next part before the last is answered would save one commit in each 2 MiB, and was not built. The cure is a data plane that spreads a cycle and orders its stripes in turn.
The lab's workloads say `ordered` only where their trace does, so its headline figures are for unordered cycles.

## Wrong guesses
I expected the digest to be the only trap. The larger one was that [repeating an ordered cycle without its journal](../bugs/clients/a-repeated-cycle-was-sent-over-and-over.md) had always been slow.
