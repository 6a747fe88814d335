# A deadline needs a majority's clocks, and not their vertices

**State:** in force
**Area:** ordering
**Decision:** An old parcel with a deadline is also in time if `f + 1` validators confirm it. Each does so only if a majority's clocks, read after the batch came, had not passed its deadline.
**Cost:** One more rule of protocol 11, and up to 512 remembered arrivals for each carrier. No format or message changes.

## The problem
[A majority of timely acknowledgements](152-a-minority-of-clocks-decides-nothing.md) ended late payments. It also kept good batches out, beside [one fast clock](../bugs/time/one-fast-clock-stops-deadlines.md) or [far validators](../bugs/time/far-validator-keeps-drafts-out.md).

## The options
| Option | Verdict |
| --- | --- |
| Two timely acknowledgements of four | Two paused machines pay late again. |
| The same, but a validator acknowledges nothing while it doubts its clock | A machine whose clocks both stood still has no doubt until an answer comes, and may sign first. |
| Slow the rounds for the far ones | Above seven validators that gives liars [a new way to slow payments](173-rounds-wait-for-a-far-holder.md). |
| Read the clocks before every acknowledgement | Every trade waits for a round trip more. |
| **Read them only for a parcel that is stuck** | Chosen. They are read each second anyway. |

## Why it is safe
One of `f + 1` confirmers is honest. One of its majority has a right clock, which was read after the batch came and had not passed the deadline.

## Wrong guesses
- We let a fast clock count as right while its lead stayed what a majority had seen, since a pause changes the lead. But [so do other things](../bugs/time/slow-link-passes-for-a-fast-clock.md), and they can cancel out.
- At first every acknowledgement of an old parcel was a confirmation, so one that came late could not be acknowledged plainly. A test of suspended machines failed on that. Now only every second round confirms.
- A far clock's answer comes after the parcel has lapsed. So arrivals are remembered by batch, and not by parcel.
