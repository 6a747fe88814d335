# Attacking the waits that others can renew

An independent check spent about an hour trying to halt the heights with `f` liars, the mending included. It read [the argument](../../docs/design/protocol.md) against the code, and looked above all for waits whose end a liar chooses.
**It halted the heights,** in two ways with one cause. The liars were scripts beside real validators in memory. Nothing was run at 150 or on real processes, and [another check](attacking-the-fetching.md) has since gone over the fixes.

## What broke
| Fault | Shown at | State |
| --- | --- | --- |
| [Unread relays stop a returning validator's asking](../bugs/ordering/unread-relays-stop-the-asking.md), and so the heights | 64 validators | Mended |
| [Liars use up a venue's rate limit](../bugs/mempool/liars-use-up-a-venues-limit.md) | 31 and 64 | Partly mended |
| [A standby's wait never ends](../bugs/mempool/a-standbys-wait-never-ends.md) | 16, and one queue | Mended |
| [Full steps leave debtors unread](../bugs/mempool/full-steps-leave-debtors-unread.md) | 64 | Mended |

## What held when it was run
[The inbox](../bugs/catching-up/a-busy-validator-fetches-what-it-has.md) (29b7a56) and [the clock that gives way](../bugs/time/a-right-clock-stamps-a-leap-on-trial.md) (4d6b6fc) were attacked together, in 180 random runs at 7 to 16 validators and 7 at 64, with the fixes above.
For 8 s liars sent twin and falsely signed parcels in every order, and stamped and told times of zero, the end of time, or 4 s either way. Honest clocks differed by up to 1.9 s, one was often wrong by up to 100 s, and validators restarted singly or all together.
The liars then fell silent. Every run ordered a new batch and 20 more heights. That script was not kept.

64c6c1f, c1b0efc and 0cd7b4a change only the API and the Python package, and were not attacked.

## By reading only
- *Stocks and endorsements.* What is public is endorsed by `f + 1`, also across restarts and collection. Liars' twins cannot keep an honest stock from its turn.
- *Accusations* (598d195) change only who is a suspect, and in lockstep what is public is cited all the same.
- *Lockstep and the bound on the graph.* No gap was found in steps 2 to 6 beside the fetching above.
- *Echoes for a parcel* (892ef65) excuse no twin. So a liar that shows one to `f` far validators may make a parcel lapse once, at the price of a conviction. That was not run.
