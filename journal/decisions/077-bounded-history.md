# Bounded history

**State:** in force
**Area:** ordering
**Decision:** Validators bound what any vertex can make them fetch, and take a slow path for the rest.
**Cost:** The slow path costs further hops, and each peer's stock of twins is 1.8 MB.

## The problem
Liars halted the chain for the second time, and in the same way as the first. They showed one honest validator a heavy history, had it cited, and fell
silent. Everyone then needed that validator's vertex, and had to fetch the history from it alone. A review of 68054f5 measured, with figures that are not our own:

| Liar | Size | Result |
| --- | --- | --- |
| `smuggle-twins` | 150, simulated | No receipt for the remaining 28 s |
| `leapfrog` | 31 real processes | Successive rounds took 10, 23 and 49 s |
| `far-ahead`, one liar | 4 real processes | An honest validator's memory grew from 40 to 522 MB in 110 s |

Both designs had a limit on what a vertex may bring in, and both waived it when a quorum was at stake. The review proposed a limit that is never waived, and a slow path
by which any honest vertex becomes citable. [The protocol](../../docs/design/protocol.md) has what we built, in 5326105. This page is about how that differs from the proposal.

## Attacking the proposal first
The proposal had met only its own author, so an independent check attacked it and its prototype before we built anything. These figures are that check's.

| What it found | Why | What we built instead |
| --- | --- | --- |
| **A permanent halt.** Liars build a hidden stack of layers, each vouched for by one honest validator. It reached 162 MB as counted, and 574 MB resident. | A validator had to fetch whatever `f + 1` vouched for, which is the liars and one other. Citations and vouches were added up. The limit on twins then refused what was needed. | Bracha's broadcast as in the textbook. Nothing is fetched or public before a quorum has vouched, so it is delivered everywhere or nowhere. Citations and vouches are never added up. |
| **A second halt.** Junk twins reach a validator through honest peers' answers, and use up those peers' allowance. | An answer for whole rounds held everything in them. | A validator serves only the history of what it has signed, echoed or seen become public. |
| Rounds of up to 7.3 s, from liars that half of the validators had convicted | An invalid vertex convicted its author, and that proof was too large to pass on. | Only twins convict. An invalid vertex is dropped. |
| Memory 3.5 times the bytes that were counted | The index of acknowledgements held every twin's invented ones. | Only the first vertex of a slot is indexed. |
| Old slots filled late, and two vouches in one slot | Any round could be spoken of, and more than once. | Only the last two rounds are echoed, and each word is said once for a slot and synced. |

It also tried five simplifications, and broke each: one kind of word, no convictions, no proofs, one twin of a slot from each peer, and smaller vertices.

## Other choices
- **A conviction's end is a function of the proof's round.** The proposal wanted 60 s or more, with each proof counting once across restarts, which needs a record on disk and lets validators disagree
  about when it ends. Periods of 1,024 rounds need no record.
- **Twins are excused once.** An honest validator may cite a twin just before its proof comes, so such a vertex must be echoed. Liars could then do the same in every round, and the proposal
  put the result at 220 MB. Each vertex now lists its author's convictions, and the excuse ends when `f + 1` of a vertex's parents list one. By our count that leaves about 90 MB.
- **A peer's stock of twins is 1.8 MB, and not 1 MiB.** By the same count, 52 honest peers must be able to send all of that before any of it is backed. This is not proved.

## What went
The longer waits against citing liars and against large imports, sending private vertices along, the rule for authors whose link had just ended, the sixteen-fold price for convicts, and the timers and escalation of convictions.

## What we took out and had to put back
We had removed everything that the review could not show to matter at 31 validators. Three fault tests then failed, and they were right.

| Test | Without | Now |
| --- | --- | --- |
| A far validator that cannot hear two authors | It fell 35 rounds behind, against a limit of 6 | An answer brings those authors' later vertices too |
| Vertices hidden from a few for good | 227 fetches in 5 s, where they should die away | They are sent along with our own, as before |
| Liars that serve one validator | Rounds of 357 ms, against a limit of 200 | See below |

The last was a loop. That validator ran out of time and cited the liars, everyone fetched from it, and so the honest were late for it in the next round too. The old design waited 400 ms longer
in that case. Now a suspect is not cited at all while others might still come, and the slow path is the way out if they do not. That needs no number.

## The slow path must not feed on slowness
As proposed, a validator echoed every recent vertex whenever a round took over 340 ms, and repeated all its words to everyone in each second of a stall. An independent run of `wipe` with 150 real processes on one busy machine, at c4017d9, then
collapsed: rounds were slow, so everyone sent words, up to 18 MB a second each, and rounds stopped. Nobody was lying. At 31 validators the same words are a twentieth as many, and nothing showed.

Now only a validator that holds something it may not cite begins to echo. One that is merely late echoes only what someone else has, so a slow network says nothing. Repeats go to the peers in turn, at 2 MiB a second in all.
It costs one more hop when fewer than `f + 1` validators are limited.

## Figures
[Attacking bounded history](../reviews/attacking-bounded-history.md) has every liar at 31 validators, and the heavy ones at 100. No halt was found, and the longest round was 1.9 s.

## Wrong guesses
- **That the first figures meant anything.** We measured `split` at 1,922 ms and `unseat` at 1,923, down from 3,680 and 3,845, and believed it for an hour. A mend in the same commit had made the lab's liars sign twins
  by accident, so they were convicted at once and behaved like crashes. A test which demands that those liars leave no evidence caught it. The true figures had hardly moved.
- **That repeating our last vertex was needless once a later round had a quorum.** The argument needs every honest citer's vertex to reach everyone. Whoever wrote [the model check](070-model-checking-bounded-history.md) noticed, and the condition is gone.
