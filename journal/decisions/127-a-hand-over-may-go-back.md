# A hand-over may go back into an earlier epoch

**State:** in force
**Area:** disks
**Decision:** A plan that gives heights up may have its base in an earlier epoch. An ended epoch is cut at the lowest base of any later hand-over.
**Cost:** An anchored receipt of an old epoch can still be given up, by a quorum and the council. Placing an old header looks at every later hand-over.

## The problem
[If every disk with the last base was lost, the chain had ended](../bugs/disks/a-lost-base-ends-the-chain.md), although another disk held earlier history. Every verifier applies the rule that refused it, so it had to change before protocol 10 was released.

## Options
Only the last was built.

| Option | Verdict |
| --- | --- |
| Signers first fetch the base's state | It stops a liar who never serves its base, but not the later loss of those disks. It also needs a second way to move a state, between stopped validators. |
| Found a new chain from the lower disk | It has a new chain id, and no old receipt counts on it. |
| Sign a rival of the last hand-over | A client that has seen both reports a fork, and needs `--trust`. One that has seen only the first is never told. |
| **A later hand-over goes back** | The list of epochs still only grows, so every client learns of it in the usual way. No encoding changes. |

## The rule
The base must be a header that no hand-over has cut off, and every hand-over since must be offline. An online one's decree is in the ledger, and the members would no longer follow from it.
The epochs that are passed over keep their charters. To the ledger they are epochs that made no height, which it already knew how to enter.

`Chain::ending_of` is the one place that says where an epoch ends.

## What had assumed that bases only rise
| Where | What it would have done |
| --- | --- |
| `Chain::epoch_at` | Bisected a list that is no longer sorted. |
| A client's anchors, kept by epoch | Saved a receipt with a path to the lost base. |
| The journal | Kept an earlier epoch's given-up receipt in its index. |
| A running `Log` | Forgotten its last header once it had crossed one hand-over, and then skipped heights. |
| The lease | Been skipped for a header with an anchor, which used to be final whatever came later. |
| Restoring an archive | Waited for a run of heights to reach the lost base. |

## A wrong first guess
The bug's test converts the lower folder before the base is lost. In the case that was really met, the only holder was lost before any start. `apply` then cannot tell which side of a fork the lower folder is on, so it stays in the ended epoch, perhaps sealed.
Such a folder may now report and sign for the next hand-over. It still signs only one plan for each epoch.

## What is left
Nothing can show that such a folder leads to the lost base. If the epoch had forked, going back to it may bring back the side that the first hand-over gave up.
