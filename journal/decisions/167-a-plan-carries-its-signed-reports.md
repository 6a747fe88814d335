# A plan that gives heights up carries its signed reports

**State:** in force
**Area:** disks
**Decision:** A reporter signs its token with its last header, its vertices and parcels, and its state's height. Every signer holds the plan to those, for each token in it.
**Cost:** Larger plans. The drafter closes each report's graph, and each signer closes their union. Neither was timed at 150 validators.

## The problem
[A drafter could drop what a validator had reported](../bugs/disks/lying-drafter-alters-a-report.md), and an empty or stale folder could not tell.

## The options
Only the last was built.

| Option | Verdict |
| --- | --- |
| Sign only the highest logged position | The newest receipts are in no log, and may need one report's vertices and another's parcels. |
| Execute only on a checkpoint's state | It proves the waiting slices, but a report would carry up to 4,096 heights. The drafter could still leave the net's height out. |
| Ask `f + 1` whole folders to agree | After `f + 1` faults, one may be all that is left. |
| **Carry what each reporter signed** | No new step, and neither the hand-over's format nor any verifier changes. |

## The rule
- A token without its signed statement is refused.
- A payment that a report's log holds, or that all the graphs together order, needs `--discard-to` if the plan lacks it. A report that a certified header shows to be of a fork's other side does not count.
- The plan's state may stand no higher than that of any reporter whose graph reaches it. An honest reporter's state stands where the later heights give every waiting slice.

`draft` and `review` only print the objection. The signers enforce it, before any seal.

## What it does not cover
[A report that is left out, or an older one](../bugs/disks/lying-drafter-outvotes-the-holder.md). Nor does the signature cover heights beyond damage in a log, or a report's suspensions. [Decision 191](191-signers-read-the-reports-at-first-hand.md) covers all three.
