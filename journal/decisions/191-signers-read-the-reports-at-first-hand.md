# Signers of a `--give-up` read the reports at first hand

**State:** in force
**Area:** disks
**Decision:** `sign` holds the plan to the reports that its operator was sent. A folder that has lost data signs only with every validator's, or with its operator's word that one can give none.
**Cost:** Each report goes to every operator, and each signer does about the drafter's work. That was not timed at 150 validators.

## The problem
[A drafter could call a receipt's only holder absent, or use its older report](../bugs/disks/lying-drafter-outvotes-the-holder.md).

## The options
Only the last was built.

| Option | Verdict |
| --- | --- |
| Wait for every signature | Any liar stops the recovery. |
| A start voids the folder's report | It does already, but only that folder knows. |
| Reports carry the time | A receipt and a lost disk can both lie in the minutes between two honest reports. |
| Each signer sends a challenge, which reports must sign | One more round for every hand-over, and it does nothing for a report that is left out. |
| **Reports go to every signer** | One more recipient list, and no format changes. |

## Why it is enough
The signers share an honest validator with the quorum that synced a receipt's certificate. If its folder is intact, it knows of the receipt, and refuses. Otherwise it needs every report, and so has the holder's. That is why an intact folder needs none. Councillors need none either, since they cannot complete a plan.

Reports only add to what must be kept, so one from an earlier attempt does no harm beside the new one. It must not stand in for it. Taking only files of the last hour did not ensure that, so a report now [names its attempt](220-a-report-is-of-one-attempt.md). No program can tell who really sent a file, or that an operator who is called absent was asked.

## What a liar can still do
It can send the signers a false report, which is refused by its file's name. Or it can show them true heights that it hid from the drafter, which costs one more draft.
