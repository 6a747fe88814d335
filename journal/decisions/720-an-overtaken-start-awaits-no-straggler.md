# A start that a quorum has overtaken awaits no straggler

**State:** in force
**Area:** disks
**Decision:** A start skips the 2 s for silent peers once `n − f` others have answered that they run, and it has ordered an anchor as high as the vertices in those answers. It answers as unsure until it has sent a vertex.
**Cost:** A fifth state. An old image that only a slow peer could expose is less often told of in the log. A start that the chain needs still takes the 2 s.

## The problem
Some peer of 150 is nearly always silent, so [every start paid the whole 2 s](../measurements/where-a-start-goes.md).

## What each wait protects

| Wait | Protects against | Now |
| --- | --- | --- |
| A quorum's answers | Signing twice in a round, from an old disk | Unchanged |
| Heights | Contradicting heights that a lone peer has proved | An overtaken start need only have ordered them, and not executed them. |
| Outage, and the peers that were present | [A cold start from images](580-a-cold-start-fails-closed.md) | Unchanged. An overtaken start is not cold. |
| Stragglers | [The quickest quorum being as old as our disk](../bugs/disks/A4-late-proof-ignored.md) | Ends when it is overtaken |
| A witness | Contradicting a receipt that it was shown | Unchanged |
| A majority's clocks | Stamping a wrong time | Unchanged. It ends with the answers. |

## Why no straggler matters then
A straggler can do three things.

1. **Show a later vertex of ours.** We would then forget, and sign two rounds above the answers of `2f + 1` running peers. An overtaken validator does that anyway, since it never signs below its last anchor plus two.
2. **Make us answer as one that has forgotten,** so that no lost disk counts our old vertex. The state `Following` answers so until a new vertex is sent.
3. **Show heights that the others contradict,** because they are images and liars. But `n − f` of them run, which is a quorum without us. Whatever our vertex could help them to order, they can order alone. A witness or a far certificate that has come still holds us back.

A validator that has forgotten skips the wait on the same terms. The first two points hold for it already, and the third does not depend on its disk.

## The options
Only the last was built.

| Option | Verdict |
| --- | --- |
| A shorter timer | It weakens every start, the cold ones too. |
| Await only the peers that our disk shows were present | A peer that was away may have come back since an image was made. And in a rolling restart some peer has always just left. |
| Skip it once `f + 1` peers run, as the cold waits do | `f` liars and one image make that many. |
| Sign two rounds above the answers, as a lost disk does | It is one round sooner. But an intact validator would jump rounds that the chain may need it in, and so count among the `f`. |
| **Wait until the anchor is as high as the answers** | The floor stays where the disk put it, so nothing changes for liveness. |

## What it gives
From enough answers until it is cleared, the median fell from 2.0 s to 0.26 by itself, in one run. With early links the answers come sooner, and it is 0.7 to 0.9. [The runs](../measurements/where-a-start-goes.md) are with the other changes.

## What is left
With exactly `f` others down, nobody can overtake it, and the chain stands for the 2 s. That is the case that the wait is for.
