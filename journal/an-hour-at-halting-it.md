# An hour at halting it

An independent check tried to halt the heights at 64 validators or more with `f` liars, or to keep a returning validator from catching up. **It succeeded.**
The liars were scripts, beside real validators in memory or beside one validator's catching up alone. Nothing was run on real processes.

## What broke
| Fault | Shown at | State |
| --- | --- | --- |
| [Liars use up the requests](bug-liars-use-up-the-requests.md) | 64 for 300 s, and 150 for 400 s | Mended |
| [A certificate that cannot be used](bug-a-certificate-that-cannot-be-used.md) | 64, for 300 s | Mended |
| [An ordered checkpoint is no rival](bug-an-ordered-checkpoint-is-no-rival.md) | 150, for 400 s | Mended |
| [Liars get the room for long answers back](bug-liars-get-the-room-back.md) | 64 and 150, for 2,024 s | Mended |
| [Liars hand on a range of heights](bug-liars-hand-on-a-range.md) | 64, for 300 s | Mended |
| [Liars fill the queue for history](bug-liars-fill-the-history-queue.md) | One request timed, and arithmetic | Mended |
| [No honest validator logs a height](bug-no-honest-validator-logs-a-height.md), which stops an archive | 4, for 400 s | **Open** |
| [Dripped heights put off a checkpoint](bug-dripped-heights-put-off-a-checkpoint.md) | 150, for 305 s | **Open** |
