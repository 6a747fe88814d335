# A leader is timed in rounds as well as in seconds

**State:** superseded by [230](230-one-core.md)
**Area:** ordering
**Decision:** The next core blames a leader for a late commit only once a lap of rounds has gone by too, and its beat backs off only while commits lag.
**Cost:** When rounds take over 190 ms, a leader that withholds keeps its seat for eight rounds, which is longer than `T`.

## The problem
Two promises were asked of [the design](../designs/core.md): with `f` down and one honest validator 2 s away the chain goes on, and after any stall it
has its usual pace within 10 s. By reading, rules 14 and 17 keep the first and break the second. Slow rounds look like a slow leader, so terms end and `T` doubles.
The beat is `T/24`, and `T` halves only every 64 rounds, so coming down from eightfold takes 32 + 16 + 8 s.

But a leader cannot slow the rounds. If it lies, the honest are a quorum without it. If it is needed for the quorum, it is honest. So slow rounds are never a reason to replace it.

## What each change gains
Simulated time, on the network of the crate's tests (2 to 80 ms), with six seeds for each figure. Each row is one build with rules switched back to the design's by a temporary flag.
*Far* is 180 s with `f` down and one validator 2 s away, at 4, 7 and 10 validators. *Jitter* is 600 s in which every message is up to 9 s late, at 7.
*Pace* is the heights in the 5 s that begin 10 s after the trouble, where a healthy chain makes 65 to 80.

| | Far: heights | Far: terms | Far: pace | Jitter: `T` at its end | Jitter: pace | Terms lost to a 20 s partition |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| The design's rules | 70–77 | 7 | **10–20** | 24 s | **5** | 1 |
| The beat backs off only while commits lag | 70–77 | 7 | 65–80 | 12–24 s | 71–80 | 1 |
| That, and the commit's timer counts rounds | 88–90 | 1 | 65–80 | 3–12 s | 72–80 | 0 |
| That beat, and no first anchor is awaited before a quorum is in the term | 70–72 | 7 | 65–80 | 24 s | 70–89 | 1 |
| Both rules on rounds, with the design's beat | 88–90 | 1 | 65–80 | 1.5 s | 72–80 | 0 |
| **All three** | 88–90 | 1 | 65–80 | 1.5 s | 72–80 | 0 |

In these runs either the beat or the two rules on rounds would keep the promise. We keep both. The rules on rounds save the terms, and the beat covers a `T` that lying leaders have raised.

## Options that we only read through
- **A beat that never backs off.** Liars and the quickest `f + 1` honest could then spin the rounds at 16 a second while votes take longer than 32 rounds. Commits would fall ever further behind, whatever `T` is.
- **Halving `T` after 8 rounds.** It still takes 15 s from sixteenfold, and a lying leader could make `T` swing.

## Three more faults in rule 17, found by reading
- **Nothing made validators agree on `T`.** One that restarts has the base, and beyond eightfold all double at the same rate, so a gap lasts for good. A validator whose `T` is over nine times the others' never
  votes before they wish, since it waits `T/6` for tickets. With `f` down that is a halt. `T` now stops at 64 times its base, where all meet. No seeded run has come near that.
- **Pings scaled with `T`,** so a leader with a raised `T` looked silent to the rest. They no longer do.
- **The sketch counted each skipped term as a brief one,** so a validator back from a long sleep began with a huge `T`. A jump now counts once.

The leader's wait of `T/12` also runs from when a quorum reached the round, and not from when it was ready to sign. That is what keeps its waits from adding up.
