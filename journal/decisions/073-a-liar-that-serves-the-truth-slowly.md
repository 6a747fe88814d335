# A liar that serves the truth slowly

**State:** in force
**Area:** clients
**Decision:** A reader of the log does not stay with a validator that keeps it behind the chain.
**Cost:** The page gives none.

**The problem.** The Rust reader of the log left a validator that gave heights more slowly than the chain made them. Reading the code showed that one which
serves at exactly the chain's pace keeps a reader as far behind as it started. Writing the test showed two more ways:
- The wait for the end of a response was not counted, so a liar could send one height at once and then linger.
- A validator that was left came back as soon as it answered a probe, so two near liars could hand the reader back and forth.

With each, a reader that started 10 s behind had not caught up after 60 s. With the change all three do
(`cargo test -p tidewater-node --test api bounds::`).

**The cause** is that a reader with one source cannot tell a liar from a slow link. It has to try others.

| Option | Why not |
| --- | --- |
| Ask for twice the chain's pace | A liar makes a day's backlog take a day, and the other two ways remain. |
| Take each page from the next validator, as the Python package does | That package has none of these holes. But a reader that has caught up should stay with the nearest, and one that reads from the only archive would ask 149 others between pages. |
| Stay with the fastest | It needs a rule for when to try others, and a liar is fast until it is chosen. |
| **Turns** | Chosen, by reasoning. The others were not built. |

While its heights are over 3 s old, the reader adds up how long it has waited for each validator, less a tenth of the chain's time that it gained. One that
has wasted 3 s, or has failed, is not asked again until all the others have. Turns then double.

In a model of 150 validators that serve at 100 times the chain's pace, a backlog of an hour takes 36 s. If the nearest 49 choose any of six slower paces, it takes at most
400 s (`cargo test -p tidewater-client rotation`). So liars can still hold a reader to ten times the chain's pace.

**The limit.** Age is judged by the reader's own clock. If that is a minute slow, a liar can keep the reader a minute behind.
`journal recover` was never affected: it asks for single heights, and of more validators if one is slow.
