# A report is of one attempt

**State:** in force
**Area:** disks
**Decision:** `report` signs a name that the operators have given this attempt, and `sign` counts only reports with that name. With no name, it counts a report whose folder is on its own machine and still has that report's token. A folder that has lost data needs one from each validator that has not signed, and is not called absent.
**Cost:** One more flag on several machines.

## The problem
[A holder's older report passed for its new one](../bugs/disks/an-older-report-stands-in.md), since an emptied folder has nothing to compare it with.

## The options
Only the last two were built.

| Option | Verdict |
| --- | --- |
| Reports carry the time, and must be younger than the signer's empty folder | It trusts clocks, and that folder is often made by its own `report`, after the others'. |
| Every reporter must sign the plan | A quorum's signatures exist before anyone can tell that one is missing. |
| Each reporter confirms the plan's digest before anyone signs | It needs no care in choosing a name, but is one more command and one more round among all operators. |
| **A name for the attempt** | It travels with the call to stop, which the operators need anyway. |
| **The token in the reporter's folder** | A start discards it, so it is proof. Only a signer on that machine can read it. |

No program can tell that operators have used a name before, as none can tell that an absent one was asked.

A validator that forgot the name may have sealed its folder, and cannot report again. Its signature shows that its own folder has judged the plan, so its signed copy counts instead, [also for a later plan that keeps as much](../bugs/operations/a-new-attempt-strands-the-sealed.md).

## Set aside
Having every signer need the reports was built, and passed the tests. It would also protect operators who skip `--reports` from a hidden fork or suspension. But it refused signers with intact folders who follow the manual of `402024df`.
