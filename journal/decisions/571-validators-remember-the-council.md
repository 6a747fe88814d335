# Validators remember the council

**State:** in force
**Area:** operations
**Decision:** After each decree, and at each change of epoch, a validator saves the proved state of the council beside its key. Its report carries that, and a restart repeats what it took away.
**Cost:** One thread, a message to it for each height, and one small file.

## The problem
[A restart revived a stolen key](../bugs/operations/a-new-council-revives-a-stolen-key.md). The suspension's heights were lost, and the councillors who had noted it had left. A councillor who restores its key without its notes has the same gap.

## Options
Only the last two were built.

| Option | Verdict |
| --- | --- |
| A decree's hand-over names who is suspended. | Clients of the last release could not read that hand-over. It also covers only decrees from before a change of epoch. |
| `council draft` adds every suspension in force to a decree that replaces the council. | It misses those that pass during the notice, and every other right. It would also suspend a venue's new key. |
| A councillor notes the state in each decree that it signs. | A new one may have signed none. |
| Count the serials between the base and the hand-over's decree. | Decrees that pass during the notice have higher ones, so the count proves nothing. This was our first design. |
| Refuse a plan that loses a former council's heights. | Safe, but it leaves people to remember. It stays, for when no report has the proof. |
| Each validator keeps the proof. | Chosen. A restart needs a quorum's keys, so their folders are what most surely survives. The proof is certified, so one copy is enough, and no liar can forge it. |

## What it does not cover
The file is written just after the height is certified, so a machine that dies in between lacks the last decree. If the config's folder is read only, the file is in the data folder, and is lost with it. The councillors' notes then speak, as before.

An old file costs nothing but caution: a venue that was resumed since may be suspended again.
