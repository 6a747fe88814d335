# A start took a failed call to the disk for an answer

**State:** mended
**Cost:** availability: a validator whose `watermark` has a bad sector does not start until that file is removed, and any start ends with `disk_failed` if a read of the last segment fails and then works

## How it showed
An attack on the fixes for [unread heights](../catching-up/unread-heights-are-thrown-away.md) and [an unread tail](unread-tail-is-cut-off.md) made each call to the simulated disk fail in turn, alone or with those after it.

| What failed | What the start did |
| --- | --- |
| Opening or reading the watermark | It believed a backup, so the validator could sign twins. |
| The look at the watermark's time of birth, or reads of the last segment for a moment | It forgot what it had signed. |
| Reads of a checkpoint, for a moment | It removed the checkpoint. |
| A read of a segment's first block | It took over another validator's folder. |
| A read during the replay, or a block of an index | It stopped short of the last height. Perhaps no peer holds the rest. |
| A sync, in the run before | It took for durable what only Linux's cache held. A later loss of power took that away. |

## The cause
Each of those calls gave "nothing there" and "cannot say" as the same value. And Linux does not write again what a failed sync has dropped.

## The fix
Those errors end the start with `disk_failed`, before anything is cut. A refused block is a bad sector only if it is refused once more after the rest has been read.
The replay searches a segment itself for a height that its index does not give. A start writes again the blocks that nothing shows to have been synced, and then syncs them.

As first written, the fix had three bugs of its own.
- With no watermark it wrote again blocks that had been sent, and a loss of power could then tear them. It now does so only if a watermark shows that they were never sent.
- It took the first block of a segment that had been cut to nothing for one that the disk refused, and so never started. A block beyond the end of a file is now plain damage.
- On a full disk that copies on writing it skipped the blocks that it could not write again, and still returned what was in them. A loss of power then took a height that it may have served. It now cuts them off.

## The test
`crates/store/tests/store/calls.rs`. Five tests fail without the fix, and the next three with it as first written.

## What is left
A full disk that will not even let a file be cut short stops the start until some space is freed by hand.
