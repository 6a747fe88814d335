# Late certificates: a commit that liars cannot abstain from

## The problem
Under Mysticeti's rule an anchor commits only if a quorum votes for it in the very next round, and a quorum certifies it in the one after. When 49 liars abstain, that means **every**
honest validator, twice. So delaying any one of 101 honest vertices was enough to leave a slot undecided, and [three attacks halted the heights that way](../reviews/halting-it-again.md).

Our mend was to wait longer for votes while a height was overdue. It ended the halts and missed the target of 5 s, because a lying leader uses up any wait that it is offered: `seesaw` kept a
cycle waiting for 5.8 s. Every timer that we tried moved the cost from one liar to another. The cause was that one late vote mattered at all.

## The idea
If `f + 1` honest validators cite an anchor, then every quorum of that round includes one of them. So every valid vertex of the round after has the anchor in its history, **whoever signed it**. A liar can stay
out of that round, but it cannot take part and leave the anchor out. Mahi-Mahi counts votes that late, at the price of a fourth round for every commit. We keep Mysticeti's three rounds, and add the
fourth as a second way to commit. [The protocol](../../docs/design/protocol.md) has the rule and why the two ways agree.

It costs two things. A slot is now skipped two rounds on and not one, which delays nothing, since its backup is committed no sooner. And an undecided slot waits for an anchor four rounds on, and not three.

## What went with it
| Gone | Why it is no longer needed |
| --- | --- |
| Waiting for votes, and choosing parents so as to have a quorum of them | No vote is needed in particular |
| The wait that grew in every overdue round | Only an anchor can be too late, so only the rotation's slots wait longer |
| The timeout backoff, with its runs, its memory and two numbers | The same growth makes the chain live on a slow network |
| Waiting for a backup | A backup that some cite in time is committed anyway |

Primaries now take turns of four rounds, so that the anchor four rounds on is the other's. The rotation has one slot in four rounds. With a slot in each, four leaders in a row had to be honest.

## Figures
All are our own, from the simulator: cycle p99 in ms, as the mean of the seeds. The new rule is 774c12a, where the variable `X` throws the switches of the next table.

```sh
tidewater-lab measure NAME --validators 31 --scaled --rate 300 --seconds 14 --fault-at-s 2 --seeds 0..4
```
| | 34ef07c | Late certificates |
| --- | ---: | ---: |
| `standard` | 720 | 715 |
| `crash`, `dark`, `dark-regions` | 1,062, 1,070, 1,198 | 1,033, 1,068, 1,179 |
| `spoil` | 3,251 | 2,413 |
| `seesaw`, `frame` | 1,291, 1,194 | 1,116, 1,132 |
| `withhold`, `leapfrog` | 2,122, 1,946 | 1,507, 1,361 |
| `split`, `unseat` | 2,306, 2,258 | 2,274, 2,187 |
| `drag`, `smother` | 1,505, 2,046 | **1,866, 2,180** |
| `burden`, `hoard` | 1,624, 1,864 | **2,167, 2,018** |

So it is no gain against liars that slow the rounds themselves, and a loss where a lying leader's slot stays undecided. What it removes is the way to keep an honest leader from committing.

The old liars were aimed at the old rule, so we wrote two more. `straddle` leaves its own slots undecided with no honest vote, and `topple` also makes honest anchors too slow to cite. Over 20 seeds of 10 s their
longest cycles were 3,437 and 3,893. Our first two drafts of `straddle` did no harm at all, because the liars' own vertices counted towards the skip.

## Options that lost
```sh
X=NOSPREAD tidewater-lab measure split burden hoard withhold --validators 100 --scaled --rate 200 --seconds 22 --fault-at-s 1 --seeds 0..2
```
| Whole run / its last half | `split` | `burden` | `withhold` |
| --- | --- | --- | --- |
| No switch | 1,800 / 1,248 | 2,010 / 1,598 | 1,148 / 1,026 |
| **`PRIMARY`: no wait for a backup** | 1,710 / 1,238 | 1,913 / 1,436 | 1,155 / 1,042 |
| `NOSPREAD`: a parent that two peers lack is not sent to all | 1,718 / 1,250 | 2,710 / 1,675 | 1,170 / 1,048 |
| `PRIMARY,NOPUSH`: nor is a peer sent those whom it accuses | 2,297 / 1,268 | 2,241 / 2,313 | 1,194 / 1,107 |
| `NOSPREAD,NOPUSH,NOSUSPECTS` | 2,944 / 2,960 | 3,088 / 2,712 | 1,830 / 1,629 |

We had hoped to delete suspects and both ways of sending vertices unasked. **At 31 validators, switching suspects off changed almost nothing.** At 100 they are worth a second, so all three stay.

A second wait for an anchor that is held and may not yet be cited (`HELD`) took `topple` from 2,600 to 2,392, and its worst seed from 3,893 to 4,299. Slower growth of the rotation's waits (`HALF`) changed 2 seeds of 24, by 200 ms.
We also removed the rule that a silent peer is not waited for, and put it back when two dark primaries then cost two waits.

## A test that failed
`brim-twins` then had a wait of 3.5 s in a test whose limit is 3 s. The liars show their chains at about the moment when a round is signed. Most were cited in that round and the rest in the next, so the
slow path ran twice. And those who cited a chain at once became supporters of anchors that its author had hidden, which left those slots undecided.

Our first mend cited no late parents in a round that had been limited. That only put the second slow round off by one. The second left out any author whose previous vertex was not backed, and made healthy rounds a fifth slower.
The one that we kept leaves a vertex uncited for one round when it would bring in an older one that hardly anyone has cited. A draft of it also took `hoard` from about 1,800 to 1,384, and `straddle`'s longest cycle from 3,437 to 1,822, on eight shorter runs.
**It is one more defence, and it was written for a failing test.** A liar that times its chains differently can still have two slow rounds in a row.

## A far primary, on real machines
One start of five on 150 real machines had rounds of 157 ms from beginning to end, where 110 is usual, and a p99 of 944 ms. That run was made before late certificates. Its validators had come up raggedly, and we take it that
the review at round 64 ranked the leaders among the few that were there. We did not reproduce it. A review now follows whenever more validators are present than ever before. Reviews at
rounds 64, 128, 256 and so on would have been simpler, but each is a chance for liars to have honest leaders replaced, by not citing them.

## Afterwards
The rule that leaves a hoard uncited for a round [let the next attacker stop the rounds for good](halting-it-a-second-time.md), together with an older rule about suspects. The commit rule itself held, and
[an independent check](../../docs/testing.md) found no fork in it.

A sweep of 3,000 seeds at 4 to 31 validators, on 7d3c3c3, had one failure: `sim --validators 30 --seeds 3001050 --rigour full` had a wait that passed its bound of 2.12 s. Its leader set has one member, who lies, and the rotation now begins
up to three rounds later than it did. `sim --validators 10 --seeds 632` has passed the same bound, and is untraced. Neither is mended.

After epochs were merged, `sim --validators 4..=16 --seeds 5000000..5010000 --rigour epochs` went through 16,080 changes of epoch with no failure of safety or progress. Six seeds had a wait that passed its bound, and none is traced:
5000125 at 4 validators, 5000326 and 5002991 at 10, 5004851 and 5008725 at 11, and 5004440 at 16. A run stops when it passes a bound, so we do not know by how much.

## What is left
- **A stall has a geometric tail.** Each further slot of the rotation is a liar's with a chance of one in three. On one seed of `burden`, with `PRIMARY` and before the rule above, five leaders in a row were liars, and a cycle took 6.3 s.
- **A round can still take about 0.8 s** whenever liars make a quorum need a vertex that must be fetched and then made public, and a receipt takes six rounds.
