# Every signer of a hand-over has the state at its base

**State:** in force
**Area:** disks
**Decision:** A validator signs only if its folder or the plan gives it the base's state. So every report carries a state by default.
**Cost:** A planned upgrade moves one state for each validator, unless operators pass `report --brief`.

## The problem
[A plan could name a base that only a liar held](../bugs/disks/a-base-that-no-signer-holds.md), and `apply` deletes every later state.

## The options
Only the last was built.

| Option | Verdict |
| --- | --- |
| Check in `draft` | The drafter may be the liar. |
| A holder that cannot reach the base refuses | The empty and stale folders outvote it. |
| Reporters sign from where they can replay, and all judge by that | It takes a rule for each way of cutting a holder off, and a folder does not know of its own damage. |
| `apply` sets later checkpoints aside | The hand-over has given those heights up by then, so no later one may go on from them. |
| **Each signer reaches the base** | It deletes an exception. A quorum then has `f + 1` honest holders. |

[Decision 140](140-a-hand-over-reads-the-graphs.md) left the state out of drained reports to keep upgrades small. But a chain that has lost disks is often drained, and `report` cannot know which kind of plan will follow.
