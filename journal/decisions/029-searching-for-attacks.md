# Searching for attacks

**State:** in force
**Area:** tools
**Decision:** A search breeds attacks from a few rules, each of which changes one choice for some liars in some rounds.
**Cost:** It finds only what those rules can express.

## The problem
Every liar that we had was one that somebody had thought of. The [internal review](../README.md#reviews) of 4b490fc thought of ten
more, and several halted the chain. A defence that is tuned against a list proves little.

## The options
| | |
| --- | --- |
| The named liars, with their constants as knobs | It finds only what is known. |
| A random choice for every message | Nothing lasts long enough to build a private chain, and a finding cannot be read. |
| **A few rules, each of which changes one choice for some liars in some rounds** | A change is small, a finding can be cut down to the rules that it needs, and it can be played on another committee or another protocol. |

We built only the last. No rule is an attack. The vocabulary is ours, though, and we wrote it knowing the
review: "after the honest would have stopped waiting" is a time that a rule can name. The search shows that
the attacks are within reach of blind climbing. It cannot find one that needs a choice which it lacks.

## Before: what it found in the first design
Our own figures, at dd17297, with 10 validators of which 3 lie, and the uplink scaled to match. A run lasts
at most 18 s from the onset, so 17 s is the ceiling. With the same 3 crashed, the longest wait is 935 ms on
seed 0 and [3,441 on seed 1](028-a-simulator-that-charges.md#against-real-networks).

```sh
tidewater-lab attack --means secrecy,weight,links,junk --seed 0 --generations 20   # 15 minutes of CPU
tidewater-lab attack --means timing --seed 0 --generations 80                      # 8, and the same for seed 1
```

| File in `crates/sim/attacks` | What the rules come to | Median / longest, ms | In the review |
| --- | --- | --- | --- |
| `hoard.toml` | Full vertices to one victim, and to the rest six rounds later. Two rules. | 7,268 / 16,926 | `hoard` |
| `split.toml` (seed 1) | Cite no honest anchor. One victim gets each vertex at once, and the rest after their wait is over. | 1,921 / 5,229 | `split` |
| `drag.toml` | Cite no honest anchor, sit on batches, and send everything late. | 1,204 / 3,630 | `drag` |
| `dangling.toml` | Dangling vertices, and anchors that never come. | 3,531 / 8,657 | Dangling vertices, though there they halted it |
| `only-as-anchors.toml` | Write in one round of four, and when an anchor. | 3,431 / 7,152 | Not there |
| `flapping.toml` | Links that come and go with the anchor slots. | 2,073 / 6,026 | Near to "linked to one honest validator" |

The names are our reading, and we checked the first three.

- **`hoard`**: waits of 16 s came in the sixth generation, after fewer than 200 trials. It needs neither the review's
  silence nor its bridge. Left on for a minute, it makes a wait of 60.6 s, rounds of up to 21 s, and leaves
  1,105 cycles and batches unanswered. The liar that was written by hand makes 45.6 s. At this size
  neither is a halt for good.
- **`split`** has 13 slots decided indirectly and 2 skipped, where crashes have 0 and 1. The liar that was
  written by hand has 36, and a longest wait of 5,438 on the same seed. At 31 validators the rules that
  were found give 2,369 and 7,371 on two seeds, and that liar 6,806 and 5,779. So they are fitted to their
  seed, and only partly carry over.
- **`drag`** has only 2 indirect decisions, and a median round of 242 ms against 149.

The other six files there are from a trial run just before that commit. Two are further failures of the
review: `weight-10-0.toml` is `burden` (17,834 ms), and `twins-10-0.toml` is a worse `equivocate` (6,717).

## Wrong guesses
- We expected `hoard` to be the hard one, with its four phases. It was the easiest.
- We expected one search for all light attacks to find `split`. In its first generation it found a wait of
  10 s, and never left that hill: liars who show their vertices to a single victim. So the best are kept apart
  by the means that they use, and *timing* may hide nothing for long. Even then, of two seeds one found
  `split` and the other `drag`. One search is not evidence that there is nothing to find.
