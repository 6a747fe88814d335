# The struck are not benched, and strikes end with their epoch

**State:** in force
**Area:** ordering
**Decision:** Neither rule is added, since neither shortens the longest waits. One review argues that no design with leaders can bound them at 6 s. A second has yet to check that, so the promise stands, and [its bug](../bugs/ordering/C5-waits-over-six-seconds.md) is open.
**Cost:** none

## The attempts

Both are in [a patch](../set-aside/wait-and-strike-trials.patch), and ran with [today's wait](588-the-wait-never-falls.md). Each figure is the longest cycle in seconds, on seeds 0 to 7 at 16 validators, with `measure --with-leader --rate 300 --scaled --seconds 24 --fault-at-s 3`.

| Rule | Scenario | Without | With |
| --- | --- | --- | --- |
| The struck draw no lots, while they are at most `f` | `usurp+outage --away-s 4 --protocol leader_set_size=2` | 5.7, 5.9, 5.8, 3.3, 5.5, 5.3, 8.7, 3.8 | The same |
| An epoch begins by refusing the last one's struck | `epochs+usurp` | 2.5, 1.9, 2.6, 3.1, 2.0, 3.1, 3.4, 2.6 | The same, but 2.1 for the last |

Benching also changed nothing under scripted leaders. A strike is given by a height, so it comes after the stall that earned it. The first stall is the long one, since the liars then leave the leader set. Lasting strikes spare a later epoch a short stall, and would be one more rule.

## Why no bound can be hard

1. A liar can behave exactly as an honest validator does until it leads. So no rule can pick honest leaders by their past, and each new leader lies with a chance of about a third.
2. A lying leader can show its anchor to some and not to others, just as a slow honest one does. Validators must wait before they give it up, or honest leaders would fail. So each lying leader costs a wait.
3. Any `f` leaders in a row can all be liars. So the certain bound is `f` waits at best: 49 of 340 ms are 17 s. Here a turn is three rounds, and waits grow.

This holds for [heads](../set-aside/heads.md) too. It does not hold for a design that picks the leader by a shared coin after the votes, but that has only an expected bound as well.

## The tail

**Measured,** at 31 validators on four networks, by how many lying leaders come in a row. If liars are a random third, `k` in a row come once in `3^k` sets of leaders.

| In a row | About once in | The longest cycle, s |
| --- | --- | --- |
| 4 | 80 | 3.1 to 3.8 |
| 8 | 6,600 | 5.4 to 12.1 |
| 10 | 59,000 | 4.0 to 11.2 |

**Calculated** from rule 9, for a stall that has reached the lots with three slots undecided. Each leader lies with a chance of 49 in 150, and leaves its slot open. A round takes the full pause and 0.2 s. The review drew this 30,000 times, and we 60,000.

| | Median | 90% | 99% | 99.9% |
| --- | --- | --- | --- | --- |
| Rounds until a height | 7 | 13 | 22 | 31 or 32 |
| Seconds | 20 | 38 | 64 | 91 to 93 |

## The test

`crates/sim/tests/sim/scripted_leaders.rs` chooses the liars for their places. Four in a row must keep to 6 s. Eight or ten are expected to fail that, and must keep to 15 s.
