# The next core ends a term when its proofs stop

**State:** superseded by [230](230-one-core.md)
**Area:** ordering
**Decision:** A validator wishes when its lock has not risen for `T/2` and half a lap. A new term is spared for `T/4`, `T` doubles at every brief term after the first two, and a chain of anchors goes on until a rival's is proved.
**Cost:** By arithmetic, a far validator needs a `T` of four times its distance each way, where three did. A fourth lying leader in a row has 6 s, and not 3.

## The problem
A leader whose anchors came on time and were never proved met only the slowest timer: `T`, or `3T/2` in a new term. Twins, invalid anchors, hidden pins and a ticket shown to some all do that.
It was behind [seed 40524](../bugs/ordering/a-stall-outlasts-the-next-cores-bound.md), and a second lying leader that added 2.7 s.

## Options
| Option | Verdict |
| --- | --- |
| Wish at once on an invalid anchor | Built, and dropped. A liar would hide a pin instead. |
| Spread proof of a leader's twins, and wish on `f + 1` conflicting votes | By reading: two more rules, and hidden pins remain. |
| Wish when a quorum's commit marks stop for `T/2` and a lap | Built. It does nothing in a term that never commits, and 2 of 743 seeds missed their bound in such terms. |
| **Wish when one's own lock stops, from the first vote on** | One rule for all four. A leader that splits its voters is replaced in under 1.0 s, where it took 1.5. |

A new leader's anchor is already due by rounds, so the further grace of `T/2` mattered only where rounds are quick. There a leader that sent nothing kept its term for 1.19 s.

## The far validator
With `f` liars who hurry and abstain, and an honest validator 2 s away, terms end until `T` has grown. These are the longest stalls in 300 simulated seconds, over 12 seeds at 4 to 10 validators, in the crate's own tests.

| | Least, s | Median | Most |
| --- | ---: | ---: | ---: |
| Before | 16 | 20 | 72 |
| The new wish | 28 | 31 | 40 |
| That, with the shorter grace | 21 | 31 | 46 |
| **That, with quicker doubling** | 15 | 23 | 47 |

**So this is not mended,** and we think that it cannot be without a cost elsewhere. To the others, `f` abstainers and one slow voter look just like `f − 1` abstainers, one
honest validator that the leader has misled, and one liar that feigns slowness. Whatever time is given to the first is given to a lying leader. We keep the first two terms
short, since a lying leader needs only luck. Raising `T` when an abandoned term's votes arrive late fails the same way, since liars can send those.

## What is left
Each lying winner of the lot still costs about a second on a quick network, and 1.3 s across the world. The simulator's bound on a wait, from 1.9 s up, allows for one or two.
No lot can meet a fixed bound, so sweeps will go on finding such seeds. We have left the bound as it is.
