# A checkpoint marks the nets that grow

**State:** in force
**Area:** ledger
**Decision:** Every checkpoint lists the slices that wait, and lists a net's last one twice if the net has lately gained a slice. A sweep drops only the unmarked.
**Cost:** Up to 24 MiB in the log at each checkpoint. A height near a multiple of `checkpoint_transactions` is admitted twice while a net waits.

## The problem
[A slow net never committed.](../bugs/ledger/slow-net-never-commits.md) [What waits](151-slices-wait-beside-the-ledger.md) must follow from the last checkpoint's height and those after it.
That height did not say how long a net had been idle, so to be rid of abandoned nets, one checkpoint in 512 heights dropped them all.

## The options
Only the last was built.

| Option | Verdict |
| --- | --- |
| Keep a net that has gained since the last checkpoint | With a period of 8 heights, any pause of half a second loses it. |
| Never drop at a checkpoint | With a period under 512, the count of idle heights never runs out, and an abandoned net is logged for ever. |
| Put exact ages in the height's `resume` | The closing rule compares that with what ordering alone gives. |
| Put them in the state | It changes the root, and every proof. |
| **One bit for each net, in the list itself** | Chosen. It is the clock algorithm of page caches. The ledger drops the copy, so no reader of the log changes. |

## Wrong guesses
A checkpoint by transactions is known only once the height has run, so I meant to append the slices afterwards. But a private chain's seed covers the list, and nothing
would have checked that the ledger drops them. Which batches commit is settled before any runs, so that step is now tried on a copy of the nonces.

At first only periodic checkpoints were sweeps. An independent test then kept an abandoned net for thousands of heights, by a load whose checkpoints restarted its count of idle heights.
A sweep need not be a checkpoint at all, and is now every 512th height.

## What it leaves
An abandoned net waits for 512 to 1,024 heights, and is logged at each checkpoint meanwhile. No rule can tell it sooner from one on a slow uplink.
Its withdrawal or deadline ends that at once, and [it gives way to any other net](179-the-net-that-ends-soonest-goes-first.md).
