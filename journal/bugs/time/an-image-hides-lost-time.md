# A machine whose uptime stood still hides lost time, and an old draft settles

**State:** mended
**Cost:** that of [a time that heals](../../decisions/097-a-time-that-heals.md)

No validator tracks lost time any more. A signer refuses a deadline that is too distant by its own clock, and a draft that is signed regardless keeps its stated deadline.
[The ported tests](../../reviews/tests-of-a-time-that-heals.md) show it. The rest of this page is of protocol 9.

## How it showed
In memory, with four validators. Two honest ones and a liar took the time 100 s ahead while the third was cut off. The chain then stalled until right clocks had reached its time.
One of the two had both its clocks stand still meanwhile, as a virtual machine may that is paused, or restored from an image of its memory. The liar had a draft of 60 s commit after 120.

| Its uptime stood still for | Its process went on | Its process started again |
| --- | --- | --- |
| 0, 50 or 95 s | Refused | Refused |
| 100 s, which is just how fast its clock was | **Committed** | **Committed** |
| 110 s, in a stall of as long | Committed before the fix | Refused |
| 10 s longer than its clock was fast, and that clock was not put right | **Committed** | **Committed** |

Four real processes, with clocks 20 s fast, were stopped for 26 s, and a library hid that from their monotonic clocks. With no liar, a draft of 20 s committed after 32. With the fix it ended, but it still committed after a pause of just 20 s.
No real machine was paused. The test itself says whether a start finds its [note](starts-end-good-drafts.md#the-fix) whole, as a real one does if its two clocks have parted by at most 250 ms.

## The cause
Only [the witnesses' monotonic clocks](cut-off-validators-take-an-old-draft.md#the-fix) know of time that was lost in a stall. This one's does not, and its boot is the same, so it does not doubt itself either.
The other witness reports the loss alone, which records nothing.

## The fix
For the third row: a validator reports as after a boot if its own stamp has leapt over 4 s ahead of its uptime since its last vertex. [A stamp follows a leap](A7-clock-jump.md#the-fix) only once peers bear it out, so liars and one wrong clock cannot cause that.
A slow clock that is put right does not count, unless the validator had not yet seen the right time. A note that is written between the leap and the next vertex is not whole, or a start would hide the leap.
So one clock that leaps does count if its process starts again just then. Smaller steps of a quorum's clocks add up, if no vertex is signed between them.

**No rule can mend the second row and keep [progress](../../../docs/promises.md).** Take a second run in which every clock is right, and the pause and the stall come before the draft's date, at the moment when the paused validator's clock leapt in the first.
The other witness now lies about a loss, and the first run's liar is honest. The paused validator sees one leap of 100 s in both runs, and the third is cut off for the stall in both, so those two cannot tell them apart. In the second the draft is 20 s old, and must commit.
If every validator is paused so, it takes no liar: nothing that any of them sees differs from a run with no pause.
In the last row the paused validator sees no leap of its own, and can acknowledge the draft before any later stamp has reached it.

| Option | Why not |
| --- | --- |
| Report a loss whenever the wall clock leaps over 2 s ahead of the uptime | Tried. It mends the third row only. Liars and one clock that leaps could then end every open draft, and two tests of good drafts beside wrong clocks failed. |
| Report when others' stamps leap too | Tried, for the last row. One clock that was slow from the chain's start then let a liar end drafts. By reading, a draft that comes before those stamps still passes. |
| Report every start, as before there were notes | A process that goes on has no start. |

## The test
In `crates/validator/tests/validator/drafts/images.rs`, the tests of the second and the last row are expected to fail. The other four with `longer` in their names fail without the fix.

## What is left
The second and the last row. They take a quorum's fast clocks, a stall, and a pause that is within 4 s of as long as they were fast, or longer if the machine's clock is still behind when it signs again.
By reading, so does any longer pause if liars and other wrong clocks deny the leap. Boot a machine that was paused or restored before its validator runs again.
A signer ends the draft by withdrawing it, unless it has committed first.
