# Cycles run in order

**State:** in force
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

## Wrong guesses
I expected the digest to be the only trap. The larger one was that [repeating an ordered cycle without its journal](../bugs/clients/a-repeated-cycle-was-sent-over-and-over.md) had always been slow.
