# The override could contradict the only disk that was left, if that had pruned

**State:** mended
**Cost:** availability: an archive under the override may skip heights, and fetch them later

## How it showed
[An independent check](../../reviews/attacking-the-last-fixes-for-clocks-and-disks.md) left one honest validator with its disk, linked all the time, and with its first heights pruned. The others were wiped and had
[the override](the-override-stalls.md). After five minutes they signed from round 1, in four ways. In the first two they were a quorum, and certified other heights.

## The cause
They wait for a peer's heights for five minutes without progress, and here only its checkpoint could bring any.

1. Archives take no checkpoints. This needs no liar.
2. One liar of seven offered a false checkpoint, and sat on every request for heights. A peer is asked one thing at a time, and in a stall heights come first. So it was never asked for its
   checkpoint, never failed to serve it, and kept its turn for ever.
3. Offers are tried one at a time, so the turns of many liars can add up to five minutes.
4. With `answer_within_ms` at about 30 s or more, it takes over five minutes to believe that the heights are pruned.

## The fix
1. Under the override an archive takes a checkpoint if the next height seems pruned.
2. A false answer to any request counts against a download, and in a stall so does a late one. That holds without the override too.
3. The five minutes began again after each peer's first turn. Now [a certified height is waited for without limit](time-ends-the-wait-for-the-only-disk.md).
4. The wait is at least 15 times that timer.

## The test
The last five in `crates/validator/tests/validator/overriding.rs`. There is one for each way, which failed without its fix. That for the third has three liars and timeouts twenty times as long, in place of many liars.
The last shows that a false offer does not block the override. None of this was run on real processes.
