# Attacking the catching up

An independent check spent 40 minutes, the mending included, on the six fixes of [an hour at halting it](an-hour-at-halting-it.md), and on halting the heights with `f` liars.
**It halted them at 10 to 16 validators, and not at 64.** There it kept a returning validator behind. Another check has read its two fixes, and ran no attack on them.

| Fault | Caused by | State |
| --- | --- | --- |
| [Liars are asked alone](../bugs/catching-up/liars-are-asked-alone.md), at 64 | `b24165e` | Mended |
| [A second state for the log](../bugs/operations/a-second-state-for-the-log.md) | `3311852` | Mended |
| [Liars keep the next height](../bugs/catching-up/liars-keep-the-next-height.md), at 10 to 16 | None of the six, by reading | Mended since |

## What was run
The random scripts were not kept. Real processes ran with debug assertions, on a machine with a load of 100 to 480.

| Tried | How much | Result |
| --- | --- | --- |
| `check run` on real processes: `wipes` with and without pruning, `storms`, `outrun` | Seeds 47001 to 47004, and after the two fixes 47101 to 47103 | Passed |
| `wipes` with pruning, at 64 real processes among each kind of liar | Seed 47204, after the fixes | Passed, with no limit on waits. The longest was 7.4 s, and the slowest return 54 s. |
| Real validators in memory, up to `f` of them cut off around a checkpoint's height. Liars then stopped signing, and mixed claims, dropped links, drips, false parts and the longest certificates. | 121 at 64 | Heights went on within 36 s |
| The same | 1,400 at 7 and 10 | 7 halted, by the third fault. The rest went on. |
| Random liars against one validator among 64 whose honest peers owe | 232, after the fix | Caught up within 22 s |
| `sim --validators 64 --rigour stalls` | 6 seeds from 940000 | No violation |

In 314 of the runs in memory a validator downloaded the checkpoint of a height that it had ordered.

## By reading only
An honest peer has one request for history and one survey under way, so the thread that serves them drops only a request that was given up. No way round `f803ea7`, `cefb9f6` or `c3e5597` was found.
