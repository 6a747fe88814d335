# A chain is carried in its order

**State:** in force
**Area:** mempool
**Decision:** A carrier sends a batch of an ordered cycle only if the weight before it that no parcel has shown fits the room that other venues leave. In a venue's line the shallowest batch goes first.
**Cost:** On a full chain an ordered cycle moves one part at a time, and its standbys then carry a quarter of it again. A censored part is noticed only once it is within reach.

## The problem
Carriers all sent their parts of a chain at once. Those behind a gap waited in the ledger, where they no longer counted against [the bound on execution's backlog](341-a-bound-on-executions-backlog.md).
So [execution idled](../bugs/mempool/ordered-overload-drains-slowly.md), and then got most of a cycle in one height, ahead of every small one.

## The options
| Option | Verdict |
| --- | --- |
| Release only so much of what waits in each height | A rule of the ledger, with a number that cannot follow the machines' speed. Not built. |
| Count what waits in the ledger as under way | The batch that would release it is then held back too. Not built. |
| **A sliding window over each cycle's nonces** | Chosen. Every carrier sees the same parcels, and an id's nonces say how deep a batch lies, so nothing is sent or agreed. |

`tidewater-lab measure overload --validators 7 --execution-slowdown 10 --seeds 0..3`, where execution takes 182,000 a second. The simulator's cycles now begin at an id's first nonce, as a client's do.

| | Small venues' p99, ms | Drains, thousands a second | Copies |
| --- | --- | --- | --- |
| With watchers, and none of these | 1,808; 1,861; 1,811 | 165; 167; 166 | 0.11 to 0.14 |
| Shallow batches first, with no window | 1,143; 1,357; 2,638 | 169; 175; 164 | 0.17 to 0.26 |
| The window | 1,174; 1,216; 1,483 | 166; 170; 170 | 0.28 to 0.33 |
| Half as wide | 1,251; 1,324; 1,475 | 166; 169; 172 | 0.30 to 0.37 |
| At least 600 KiB wide | 1,150; 1,232; 1,486 | 166; 169; 170 | 0.28 to 0.34 |
| A refusal by the window restarts all the line's holds | 1,202; 1,341; 1,600 | 166; 176; 172 | 0.15 to 0.25 |
| 150 ms more backlog for everyone | 1,421; 1,480; 1,515 | 177; 179; 178 | 0.24 to 0.32 |
| **What is queued behind an early batch does not count against it** | 1,210; 1,353; 1,630 | 177; 174; 172 | 0.17 to 0.30 |

Restarting the holds makes fewer copies, but the standby of a censored front would wait until it was forced. More backlog lengthens every wait beside an auction.

In [the thin auction](440-a-large-cycle-is-uploaded-once.md) the longest other cycle fell from 2,864 ms to 1,866, and the burst went from 3,959 to 4,045.

## Liars
A liar can move a cycle's front by showing a parcel that is never ordered, and the cycle is then carried as it was before. It cannot close the window with such parcels beyond what our own weight under way bears out,
and the batch at the front is never held back by it.
