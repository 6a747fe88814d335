# The next core's changes of rule, against its proof of safety

A review of decisions [089](../decisions/089-building-the-next-core.md) to [092](../decisions/092-doubts-that-grow.md), with no part in writing them. It read all of `crates/ordering/src` against
the four steps of the proof. It is a reading, and ran no model check of its own.

**Verdict: none of them breaks safety.** One step of the proof was too loosely worded, and has been rewritten.

| Change | What it touches | Why it holds |
| --- | --- | --- |
| 089: a vote may jump to a proved anchor | **Step 1** | See below. |
| 089: a hold is a round on the vote's chain | Step 1's honest holder | A jump sets the hold to 0, and a proof counts only heads whose votes are on its chain. A validator that takes heights holds its last one unchecked, but that one is certified. |
| 089: parents are among an anchor's own pins | Step 2 | A parent may be the twin of an ordered vertex. Step 2 reads only an honest author's parent. |
| 089: the chain remembers twins | Validity | It is part of the state that every validator derives alike. It excuses debts, and never a lock. |
| 089: votes are tallied along one's own chain | Nothing | It finds fewer proofs, and each passes the same check as a peer's. |
| 089: the commit's certificate is not synced | Step 3 | No rule of safety reads a commit mark. |
| 089: the head has the anchor's digest | Step 3 | A name still fixes the pins, and decoding checks that digest. |
| 090: timers and backoff | Nothing | Entering a term is safe at any time. |
| 091: any one validator wakes an idle chain | **Step 4,** nearly | That step needs a quorum at `r − d` before anyone signs `r`. `is_due` asks for it before it looks at the rest, so one liar shortens only the beat. |
| 092: doubts | Nothing | They choose among valid anchors. |

## The jump
Let `A` and `B` be proved in one term and conflict. Some honest validator voted for `A` or a descendant, and later for `B` or a descendant, so it jumped in between, last to `P`.
Its votes' rounds never fall, so `P`'s round is at least `A`'s. If `P` extended `A`, the later vote would extend both `A` and `B`. So `P` conflicts with `A`, and was proved before `B`.

The document took the pair that was "proved as early as possible". If that means the later of its two proofs, the induction fails, since `A` may be proved last of all three. It holds for the sum of the two times.

The comparison of rounds in `Voter::see_proof` carries this. Without it a voter could jump back to a common ancestor, and then follow a twin.

## A lost disk
- A validator may rejoin on a proof from an earlier term than its own. It then has a lock that it did not take in its term. `locked_round` counts no such lock, and it only makes rule 6 stricter.
- It then votes afresh in a term in which it may have voted before. Step 4 covers that: any anchor that it voted for then has no valid first anchor.
- An answer gives the last round signed *or given up*, which can only raise `M`.

## What the review did not settle
A lost disk across a commit and a later term is reached only by the model's random walks, as 089 says. Nothing checks two lost disks exhaustively.

[107](../decisions/107-a-round-waits-briefly-for-its-anchor.md) and [108](../decisions/108-ending-a-barren-term-sooner.md) came with this review, and so have had none. They change no line of `voter`, `certificate`, `history` or `rejoin`.
