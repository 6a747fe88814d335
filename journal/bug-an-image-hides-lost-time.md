# A machine whose uptime stood still hides lost time, and an old draft settles

**State:** open
**Cost:** none

## How it showed
In memory, with four validators. Two honest ones and a liar took the time 100 s ahead while the third was cut off. The chain then stalled until right clocks had reached its time.
One of the two had both its clocks stand still meanwhile, as a virtual machine may that is paused, or restored from an image of its memory. The liar had a draft of 60 s commit after 120.

| Its uptime stood still for | Its process went on | Its process started again |
| --- | --- | --- |
| 0, 50 or 95 s | Refused | Refused |
| 100 s, which is just how fast its clock was | **Committed** | **Committed** |
| 110 s, in a stall of as long | **Committed** | Refused |

No real machine was paused. The test itself says whether a start finds its [note](bug-starts-end-good-drafts.md#the-fix) whole, as a real one does if its two clocks have parted by at most 250 ms.

## The cause
Only [the witnesses' monotonic clocks](bug-cut-off-validators-take-an-old-draft.md#the-fix) know of time that was lost in a stall. This one's does not, and its boot is the same, so it does not doubt itself either.
The other witness reports the loss alone, which records nothing.

## The fix
**No rule can mend the second row and keep [progress](../docs/promises.md#progress).** Take a second run in which every clock is right, and the pause and the stall come before the draft's date, at the moment when the paused validator's clock leapt in the first.
The other witness now lies about a loss, and the first run's liar is honest. The paused validator sees one leap of 100 s in both runs, and the third is cut off for the stall in both, so those two cannot tell them apart. In the second the draft is 20 s old, and must commit.
If every validator is paused so, it takes no liar: nothing that any of them sees differs from a run with no pause.

| Option | Why not |
| --- | --- |
| Report a loss whenever the wall clock leaps over 2 s ahead of the uptime | Tried. It mends the third row only. Liars and one clock that leaps could then end every open draft, and two tests of good drafts beside wrong clocks failed. |
| Report every start, as before there were notes | A process that goes on has no start. |

## The test
Two tests in `crates/validator/tests/validator/drafts/images.rs` are expected to fail, and the third has the first row.

## What is left
All of it. It takes a quorum's fast clocks, a stall, and a pause of about as long as they were fast, or longer. Boot a machine that was paused or restored before its validator runs again.
A signer ends the draft by withdrawing it, unless it has committed first.
