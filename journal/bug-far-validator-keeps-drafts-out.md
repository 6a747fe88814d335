# Liars and one far validator keep every draft out

**State:** open
**Cost:** none yet

## How it showed
In memory, with rounds of 100 ms. `f` liars sign in every round and acknowledge nothing. One honest validator is far from everyone, and all clocks are right.

| Its distance, one way | A draft, at 4, 7 or 13 validators | A plain batch, at 7 or 13 | At 4 |
| --- | --- | --- | --- |
| 0.3 s | 1.1 s | 0.4 s | 1.1 s |
| 0.8 s | 2.1 s | 0.4 s | 2.1 s |
| 1.5 s | 3.4 s at 4, after the plain batch, and otherwise 19 s | 0.4 s | 19 s |
| 2.5 s or 5 s | **not in 60 s** | 0.4 s | **not in 60 s** |

That breaks [the promise](../docs/promises.md#progress) that a batch is ordered. Nothing is paid, and no answer is false.
The waiting drafts also fill their carrier's window. Behind hundreds of them a plain batch took up to 3.6 s, and once its venue's line was full it was refused.

## The cause
[A draft needs a quorum's acknowledgements](bug-cut-off-validators-take-an-old-draft.md), so it needs the far validator's. The liars make up the rounds' quorums, so no round waits for it.
A parcel lapses after 32 rounds, which is before the acknowledgement is back, and the next copy needs a new one. Among four validators every parcel needs three, so there plain batches had this already.

## What is left
All of it. Faster rounds shorten the distance that it takes, and a larger `collection_depth` lengthens it.

| Option | What stands in its way |
| --- | --- |
| Slow the rounds while a parcel lacks only a few acknowledgements | Liars can carry such a parcel at will, and slow every payment. |
| Count acknowledgements of a lapsed copy | They would have to outlast the graph's collection, in the ordering state. |
| Undo the quorum | Drafts then settle late, which is worse. |

One mend was tried, in the same setting. It is not in the code, since nobody else has attacked it yet.
A validator whose own parcel lacks only the acknowledgements of peers that lag takes 500 ms over each of the next 64 rounds. The others each carry one batch of that parcel, and so find out for themselves.
At 4, 7 and 13 validators a long-lived draft then committed in 14 to 25 s at a distance of 2.5 s, and in 57 s at 5 s. At 7 s (4 and 7 validators) it still did not in 60 s.
While rounds were slow, a plain batch at 7 or 13 took 2 s and not 0.4 s. In one test, liars that did this to their own parcels slowed no round.

## The test
`a_draft_commits_beside_liars_and_an_honest_validator_that_is_seconds_away`, in `crates/validator/tests/validator/drafts/quorum.rs`, is expected to fail.
