# Liars and one far validator keep every draft out

**State:** mended
**Cost:** protocol 11. Beside such liars a batch waits for a round trip to the far validators, and at `n = 3f + 1` so do the rounds

A review of the design found that `f` liars beside `f` far validators kept every batch out at 4, 7 and 10, since a parcel needed `f + 2` holders and only `f + 1` honest ones were near.
A first fix asked for fewer holders, and [could lose data](../disks/overdue-parcel-on-one-disk.md). Now [the rounds wait](../../decisions/173-rounds-wait-for-a-far-holder.md) for the far holder, [however long it takes](../mempool/a-far-holder-outlasts-the-wait.md).

A batch with a deadline was also kept out at any size, if liars and far validators were half of all. Now [the near ones confirm it](../../decisions/174-confirmations.md), by the far ones' clocks.

The tests are those in `crates/validator/tests/validator/drafts.rs` whose names end in `seconds_away`, at 4 to 10 and 13 validators. The rest of this page is of protocol 9.

## How it showed
In memory, with rounds of 100 ms. `f` liars sign in every round and acknowledge nothing. One honest validator is far from everyone, and all clocks are right.

| Its distance, one way | A draft, at 4, 7 or 13 validators | A plain batch, at 7 or 13 | At 4 |
| --- | --- | --- | --- |
| 0.3 s | 1.1 s | 0.4 s | 1.1 s |
| 0.8 s | 2.1 s | 0.4 s | 2.1 s |
| 1.5 s | 3.4 s at 4, after the plain batch, and otherwise 19 s | 0.4 s | 19 s |
| 2.5 s or 5 s | **not in 60 s** | 0.4 s | **not in 60 s** |

That breaks [the promise](../../../docs/promises.md) that a batch is ordered. Nothing is paid, and no answer is false.
The waiting drafts also fill their carrier's window. Behind hundreds of them a plain batch took up to 3.6 s, and once its venue's line was full it was refused.

## The cause
[A draft needs a quorum's acknowledgements](cut-off-validators-take-an-old-draft.md), so it needs the far validator's. The liars make up the rounds' quorums, so no round waits for it.
A parcel lapses after 32 rounds, which is before the acknowledgement is back, and the next copy needs a new one. Among four validators every parcel needs three, so there plain batches had this already.

## What was tried
Faster rounds shorten the distance that it takes, and a larger `collection_depth` lengthens it.

| Option | What stands in its way |
| --- | --- |
| Slow the rounds while a parcel lacks only a few acknowledgements | Liars can carry such a parcel at will, and slow every payment. |
| Count acknowledgements of a lapsed copy | They would have to outlast the graph's collection, in the ordering state. |
| Acknowledge the content and not the copy, or a copy before it comes | The vertex that says so is as late: its round is collected when it arrives. |
| Undo the quorum | Drafts then settle late, which is worse. |

Two mends were built and attacked in the same setting. Neither is in the code, and their scripts were not kept.

**The first.** A validator whose own parcel lacks only the acknowledgements of peers that lag takes 500 ms over each of the next 64 rounds. That slows the chain only if nearly all do it.
So the others each carry one batch of that parcel, and find out for themselves. At 2.5 s, 120 drafts of 120 then committed, where none had. The simulator's tests of overload never set it off. But:

- Liars that acknowledged just one honest validator's parcels kept the rounds quick. Of one carrier's 120 drafts, 22 committed at 7 validators and 20 at 13.
- With no liar, `f` validators that had gone quiet and one that was booted, or missed 0.4 s of parcels, made every round take 500 ms for over 30 s. Without the mend no round was slow.
- Beside `f` liars and one paused validator, a single waiting draft made plain batches take 2 s and not 0.4 s, for all of the three minutes that were run.

**The second** has the others carry every batch of such a parcel, which got all 120 past those liars. It also slows the rounds only when the trouble has lasted for 24 rounds, which spared the boot. But:

- Liars can pass for peers that lag, and leave their own parcels one acknowledgement short. With no far validator, the honest then carried 1.7 times the liar's bytes at 7 validators, and 3 times at 13.
  At 13, a plain batch of the same venue was then not ordered in 15 s, where it had taken 0.4 s.
- The paused validator cost as much as before.
- A draft still took a minute at a distance of 5 s, and at 7 s it did not commit in 90 s.

So each gave a new way to hold up payments, with no far validator, and neither removed the cause.
