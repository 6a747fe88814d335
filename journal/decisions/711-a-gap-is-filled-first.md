# A gap in a large cycle is filled first

**State:** in force
**Area:** mempool
**Decision:** A batch does not wait for execution's room once more of its cycle has been seen beyond it than is missing before it, if what its venue has under way, or what waits behind the batch, is over a third of all that is under way. A cycle's front is followed wherever its nonces begin.
**Cost:** A few venues can have more under way than a slow carrier would allow, within their own limits. With decision 710, small venues' p99 in an overload [rose by 2 to 11%](../measurements/where-a-national-auction-waits.md#after-the-changes).

## The problem
Each carrier bounds [execution's backlog](341-a-bound-on-executions-backlog.md) by its own speed, and real machines differ twofold. [In a national auction](../measurements/where-a-national-auction-waits.md) the quick ones sent their parts of the largest cycle, which waited in the ledger for the slow ones' parts.
So the cycle went at the slowest carrier's pace, while the median validator's execution was a third busy.

[The window over a cycle](441-a-chain-is-carried-in-its-order.md) also took a cycle to begin at an id's first nonce. The simulator's do, and so do a `Venue`'s. The lab's do not, so on real machines that window had never worked.

## The options
These use [the uneven simulator](710-a-crowds-batches-share-parcels.md#the-options) on seed 1, and `overload --execution-slowdown 10` on seeds 0 to 2 at 7 validators, and 10 and 11 at 31. Times are in ms. All but the first row and the last had a patient watcher, as below.

| Who passes execution's bound | Burst | Copies | `overload`, small venues' p99: at 7 | At 31 |
| --- | ---: | ---: | --- | --- |
| Nobody | 5,257 | 0.08 | 1,558; 1,244; 1,717 | 1,251; 1,505, before decision 710 |
| Nobody, with a patient watcher | 5,128 | 0.06 | 1,280; 1,304; 2,347 | |
| Every overtaken batch | 4,340 | 0.03 | 2,726; 2,722; 4,013 | 5,392; 5,904 |
| Only a cycle's front, once it is overtaken | 4,761 | 0.05 | 2,306; 2,581; 3,999 | 5,508; 5,321 |
| An overtaken batch, up to 1.25 times the bound, or 1.5 in `overload` | 4,736 | 0.04 | 1,769; 2,181; 2,006 | |
| An overtaken batch at a carrier with under three quarters of the mean under way | 5,309 | 0.07 | 1,242; 1,277; 1,548 | 1,241; 1,588 |
| Any batch at such a carrier | 5,056 | 0.04 | 1,242; 1,394; 1,565 | 1,759; 1,770 |
| Nobody, but the bound allows seven rounds to order | 5,092 | 0.14 | 1,570; 1,613; 1,553 | |
| Nine | 4,754 | 0.09 | | |
| An overtaken batch of a venue with a third of what is under way | 4,467 | 0.03 | 1,229; 1,358; 1,784 | |
| With a sixth, and however deep | 4,504 | 0.03 | 1,574; 1,330; 1,874 | |
| **With a third, and no patient watcher** | 4,493 | 0.04 | | |

In an overload thirty cycles are overtaken at once, and each brings in as much again. At most two venues can have over a third, so that rule needs no count of cycles.

A **patient watcher** also takes a batch to be held back if it is deeper than the room that all venues leave, and is not overtaken. It gained nothing that we could tell from chance, and was left out.
On seed 0 the chosen rule took the burst from 5,133 to 4,497.

Two further conditions did not lower what a giant cycle costs others where execution is slow, which is up to 350 ms on one seed. They were a cap of 1.5 times the bound, which gave a burst of 4,613, and little weight waiting for our own execution, which gave 4,842 and 5,137.

## Wrong guesses
- **That a large cycle always has much under way.** On 150 machines it had little exactly when it was stuck, and a saturated carrier also found its gaps too deep. So what waits behind a gap now counts too, and depth does not hold a gap back. The table is of the rule before that.
- **That slow carriers only needed their equal part.** While the largest cycle waits for them, the mean falls to what they carry.
- **That the simulator would show it.** With machines all alike it showed nothing, and its cycles began where the carriers expected.

## Liars
Liars can show later batches in parcels that are never ordered, and so have a cycle's earlier ones pass the bound. They could already carry that weight themselves. The venue's own limit holds in any case.
