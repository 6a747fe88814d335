# A hand-over reads the graphs, and certifies the heights that no log holds

**State:** partly superseded by [166](166-a-closing-height-is-signed-in-the-next-epoch.md)
**Area:** disks
**Decision:** The drafter joins the reports' graphs, orders them by the closing rule, and executes the result on a reported state. Each signer does so again, and signs those headers with the plan.
**Cost:** An undrained folder's report holds its whole state, and so does a plan for folders that have none. Councillors who sign such a plan see every balance.

## The problem
A receipt is given about a round before its height is synced. [So `--give-up` lost receipts](../bugs/disks/give-up-loses-receipts.md) in 8 of 9 recoveries, and a plain hand-over used the numbers of empty heights again.

## The closing rule
Decide the slots as usual. Commit a slot that has no direct decision and no judge if the graph holds any certificate for it, and otherwise skip it.
Let `A` be the highest anchor that anyone committed directly. A certificate for `A` has in its history one for every lower direct commit, and a directly skipped slot has none.
So any graph with that certificate gives every height that was made. A quorum synced one, and `f + 2` synced each parcel, so both outlive `f + 1` lost or lying disks.

The rule may give more heights than were made. Those order only batches that venues signed and that could still commit.

## Options
The first was a prototype. The next three were weighed on paper.

| Option | Verdict |
| --- | --- |
| Rebuild up to a receipt that someone shows | Nothing is signed, and 178 endangered receipts of 320 runs were kept. But every venue must hand in its last. |
| Sign a header only once its height is synced | Every receipt waits for a sync, only `f + 1` disks have it, and folders of the last release gain nothing. |
| Each reporter executes its own graph | One disk may have the certificate and another the parcel. And an empty folder would sign a state root on one reporter's word, so a liar could invent balances. |
| The same, with `f + 1` attestations | It needs a second round whenever the disks differ, and fails with one disk left. |
| **Reports carry the state** | One round, no flag, and nobody is trusted. |

A drained folder sends no state, since an upgrade would move 150 copies. It sends the empty heights that it made itself. All signers then have a state, and check those.

## Which headers may be signed
A plan may be abandoned after one honest signature, which with `f` liars' is a certificate. So a plain plan takes only heights that the ordinary rule decides in the joined graph. If every running validator reports truly, those are all that were made.

A plan that gives up also takes closing heights, up to the last that orders a parcel. If operators abandon it after a signature, and run the old epoch on, that may decide such a height otherwise. The manual says to finish it.
Letting the hand-over itself be the base's certificate would close that gap. But every verifier would have a second kind of receipt, which none could check without the hand-over.

## What the tests draw
Real validators and stores in memory, at 4, 6, 7 and 10, with two-faced liars, stalling links, a power cut and lost disks. The liars hide what they hold, and do not sign. No receipt may be given up.
A sweep of 690 seeds lost none. A second test has the liars forge their reports and their signed copies, and a sweep of 552 seeds lost none.
On real processes, 30 recoveries by the manual lost none: 24 among four validators and 6 among seven, each after a kill under load and `f + 1` lost disks. 23 of them made a height again.
The simulator proper still draws no offline hand-over, so its other attacks have not met one.

## A trap
A log hints only at the twins that it knew of. In a joined graph another twin may come first, and the vertex then fails to resolve. So each log is also read into a graph of its own, which tells what it meant.
