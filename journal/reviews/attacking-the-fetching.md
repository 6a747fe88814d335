# Attacking the fetching

A second independent check spent under an hour trying to halt the heights with `f` liars, the mending included. It began with [the last one's fixes](attacking-renewable-waits.md), and then read [the argument](../../docs/design/protocol.md) against the code, step by step.
**It halted the heights in three ways.** In each the liars stop signing, so that the chain needs a validator that was away, and then keep that one from fetching what it lacks.

The liars were scripts beside real validators in memory. Nothing was run on real processes, and [another check](attacking-the-sure-part.md) has since gone over the fixes.

## What broke
| Fault | Shown at | State |
| --- | --- | --- |
| [A peer that once lacked a height is not asked again](../bugs/catching-up/a-peer-that-once-lacked-a-height.md) | 64 validators, for 300 s | Mended |
| [Liars foresee the lot for fetches](../bugs/catching-up/liars-foresee-the-lot.md), which gets past the last check's first fix | 64, for 300 s | Mended |
| [Convicts' vertices fill every answer](../bugs/ordering/convicts-fill-every-answer.md) | 64 for 300 s, and 150 for 370 s | Mended |

## By reading only
- *The last check's other three fixes* concern batches, and not heights. No way was found to make a forced batch or a debtor's parcel break an assertion or a parcel's limits.
- *Stocks, endorsements, echoes, accusations, lockstep and the bound on the graph.* No gap was found beside those that the argument lists.
- *Making an honest validator's message look false,* so that its peers ignore it. No way was found to keep that up.
- *Fixed timeouts.* A parcel that comes over 4 s after it was asked for is dropped, if it has not yet been asked for again. A network that times each so could stop execution. That has since been [run and mended](../bugs/mempool/a-late-parcel-is-dropped.md), but such a network [orders no batch](../bugs/mempool/slow-parcels-lapse.md).

## Where to look next
Each of the three was something that one side remembers of an honest peer, or a choice that liars could steer. The checkpoints' downloads have more of both, and were only read.
