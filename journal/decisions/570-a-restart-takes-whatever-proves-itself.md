# A restart takes whatever proves itself

**State:** in force
**Area:** operations
**Decision:** Exported history enters a plan through a validator's folder and report. A folder with no seat reports without one. Undoing a shown receipt always needs consent.
**Cost:** One flag, and `--discard-to` where a restart used to go on with a warning.

## The problem
Restarts undid receipts that were in the operators' hands: [in the export](../bugs/operations/a-restart-passes-over-exported-history.md), and [on an unseated validator's disk](../bugs/operations/a-restart-refuses-an-unseated-folder.md). The rule for consent said that what no reporter holds is gone whatever the plan, and that was false.

## Options for the export
Only the last was built, so the others have arguments and no numbers.

| Option | Verdict |
| --- | --- |
| A step in the manual: `history restore` before `report` | It works only for an archive, checks the history from height 1, and ended the folder's token. |
| `draft --history` | The drafter is not trusted, and signers would see nothing of a history that it left out. The plan would carry every height since the best disk, or the drafter would execute them. No validator would hold them afterwards. |
| A report of the history alone | It needs a state to start from, so a folder or a replay from the genesis. |
| `report --history`, which adds the later heights to the folder | Chosen. The report is signed and reaches every signer at first hand, and neither the planner nor the judge changes. A folder that is sealed already cannot take it. |

## Consent
Demanding it for every known loss would delete a rule. But a restart under load nearly always orders some parcel that no disk has, so operators would learn to pass the flag unread. It is demanded where something may survive that no seat's report shows: for a `--receipt`, and for a plan that goes back behind an unseat.

A drafter can still leave a receipt out, or not show it. Signers then have only the reports.

## A wrong guess
We first took an unseated folder's heights as they came. But its operator holds a retired key, and `f + 1` of those sign anything. Trusting it if it held a shown receipt would not do either, since a forger can go on from true heights. So they count by themselves only if they reach their epoch's end.
