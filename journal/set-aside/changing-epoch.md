# Changing epoch without stopping

## The problem
[A council](a-council.md) can decree a new committee. The validators must then change over, and a venue should hardly notice: the bar is that the p99 of cycles near a change is within 1.5 times the usual.

We started from a written design, which had been modelled and reviewed and not built. Its model of delays, whose figures are not our own, gave 1.52 for stopping one graph and starting the next, and 1.01 to 1.08 for
overlapping them by six rounds. It had no joiners in it. We kept its shape, and the rules as they are are close to it. This page is about where we left it, and what measuring found.

## One instance for each epoch, which knows of no other
| Option | For | Against |
| --- | --- | --- |
| Each module keeps two of its tables | Little moves | Every defence needs a new argument, in twenty files |
| **One value owns an epoch's graph, parcels and opinion of its peers** | The modules are as they were. A message's epoch picks the instance, and its outbox marks what it sends. | Budgets are doubled for the two seconds of a change. An accusation or a conviction ends with its epoch. |

We took the second, on paper. Only finality, the links and the queue go on from one epoch to the next.

**Validators keep their numbers,** so a committee is a set with gaps (`c8e4255`). Dense numbers for each epoch would have left consensus untouched. But every link, metric, log line and piece of evidence would then have needed translating, with two meanings for a number
during a change.

## Where we left the design
| The design | What we built, and why |
| --- | --- |
| The new graph orders at once, and its heights wait to be numbered. | It orders nothing until `C` is ordered. The ordering state holds the height and the time, so a height ordered early would have had to be rewritten. Nothing is lost: no receipt could leave before `C` anyway, and ordering a graph that is already there takes no trip. |
| A leaver waits until a quorum "reports `C` synced". | It asks for their newest checkpoint, which is an existing question. `C` is a checkpoint, and one is offered only when it is synced. |
| A validator is ready when it is linked to a quorum of the new committee. | It also waits up to 30 s for all the joiners. Otherwise the change starts the moment that it can, and the new epoch begins with its joiners counted among the `f`. |
| A validator believes an ended epoch's heights "once they have chained to its hand-over". | It walks *back* from the hand-over first, by bare headers. Going forward, it would have executed and served a forgery long before it found out. The walk starts only after the design's hour. At first we meant it to apply always, with no clock. But a liar can hold the only certificate of `C` when everyone loses power, and a validator that is behind then has nothing to walk along. |
| A leaver serves until it is released. | It is also *served* nothing after `C`, and is cut off after an hour. A validator may be unseated because its key was stolen. |

## The bar, with every joiner needed
`measure epochs+crash` crashes `f` validators, and then changes the committee five times. The third change replaces `f` of those that are up. So half of the live validators leave at once, and no round of the new graph can end without every joiner.

At 31 validators the first build gave 1.32 and 1.21, and we took the bar as met. At 150 it gave **1.56**. The slowest cycles had been carried 700 to 1,100 ms late. We guessed three causes, in this order.

1. **Leavers refused batches as if they were full.** A venue does not replace a recipient that is full, since that is how overload spreads. So a part whose first three recipients were leavers waited for a far standby's hold. They now refuse
   as one that has failed (`d8ea299`). That was right, and did not move the figure: 1.57.
2. **Parcels that are sent just before `S` miss `C`, and go round again.** We tried carrying those again at once. Not one figure changed, because none was being left out. That guess was wrong, and the code was never committed.
3. **The joiners start late.** A joiner learns of `S` 160 to 200 ms after the members. It then had to make its challenge, which needs an answer from the furthest of a quorum: 300 ms more. Round 1 took as long as both together, and standbys' holds do not run during a slow round.

Letting a joiner skip its challenge would have dropped the one check for a disk restored from a backup. But nothing says that a challenge must follow `S`, only that it must follow the start of the process. So a joiner now sends it as soon as it knows the decree, and whoever has never signed in the next graph answers at once (`d518a52`).

The p99 near a change over the p99 elsewhere, for each seed, by `tidewater-lab measure epochs+crash --validators 64 --scaled --rate 4000 --seconds 40 --fault-at-s 4 --seeds 0..4`. The rounds from `S` to `C` were changed by editing `DRAIN_ROUNDS`.

| Rounds from `S` to `C` | Challenge after `S` (`d8ea299`) | Challenge ahead of time (`d518a52`) |
| --- | --- | --- |
| 4 | | 1.45, 1.26, 1.42, 1.56 |
| 5 | 1.43, 1.31, 1.28 | 1.17, 1.04, 1.09, 1.14 |
| **6** | 1.64, 1.31, 1.60 | **1.11, 1.08, 1.34, 1.09** |
| 7 | 1.39, 1.47, 1.27 | |

With four, parcels miss `C`. Five is as good as six here, but is one slow round from that edge, so we kept six. Each figure rests on the slowest few of about 700 cycles, so a difference of 0.1 means little.

At full size, with 49 crashed and all 49 joiners needed, by `tidewater-lab measure epochs epochs+crash --validators 150 --rate 8000 --seconds 40 --fault-at-s 4 --seeds 0..2`. These are simulated times in ms, and all but the last are at a fifth of the standard load.

| Commit | Faults | p99 near a change, over the p99 elsewhere |
| --- | --- | --- |
| The first build | 49 crashed | 1,621 / 1,040 = 1.56 |
| `d8ea299` | 49 crashed | 1,650 / 1,051 = 1.57 |
| `d518a52` | 49 crashed | 1,223 / 1,042 = 1.17 and 1,256 / 1,050 = 1.20 |
| `d518a52` | None | 742 / 731 = 1.02 and 769 / 728 = 1.06 |
| `4a32346`, with [late certificates](late-certificates.md) | 49 crashed | 1,255 / 1,044 = 1.20 and 1,333 / 1,058 = 1.26 |
| `6fcb71f`, at the full 40,000 a second (no `--rate`) | 49 crashed | 1,475 / 1,069 = 1.38 |

[Real processes](a-council.md) then showed one more cause, in a small committee.

## What it costs when nothing changes
`tidewater-lab measure standard --validators 31 --scaled --rate 8000 --seconds 20 --seeds 0..3` gave a p99 of 727, 729 and 724 ms without epochs (`a5c1a85`), and 728, 727 and 726 with them (`6fcb71f`).

Under callgrind, four seconds of that took 5,477 million instructions without and 5,738 with, which is 4.8% more. A third of the excess was a search for the peers' round that ran twice in each step. Without that it is 5,643, or 3.0% more.
That counts the simulator's own work too, and checks each signature once for all validators. We have not measured the CPU of real processes.

## What checks it
- **The simulator** draws changes in three seeds of four. `scripts/sweep.py DIR --validators 4..=10 --seeds 10000` was stopped after 3,080 seeds at `4a32346`. None broke safety or progress, and two waited too long.
  One of those was in epoch 0, before any decree. In the other (8/1741) a joiner asked a silent liar for the closing height, and gave it the usual second. A joiner whose decree is due now asks more peers after 100 ms, as in a stall.
- **A second sweep,** of 7,780 other seeds at 4 to 13 validators (`6fcb71f`), found a stall (4/15465). The checkpoint at `C` had been skipped, the heights were pruned, and a joiner that no longer trusted the old keys refused the checkpoint before.
  It now walks down to that one too. The mend was checked on that seed and the unit tests, and not swept. One more seed waited 4% too long under `false-ready` (12/17209), and **is not mended**.
- **Our first sweep checked nothing new.** Its script named the old kind of seed, with no changes in it, and 2,000 of those had run before we noticed.
- **[Two models](../../docs/testing.md):** what a validator remembers of each graph, and the release. They found no fault in the rules, and find all seven planted ones.
- **Fifteen planted faults** in `crates/lab/mutants`. The simulator's scripts missed three of them, since no script leaves a batch in a queue at the right moment, or has two outdated programs. Those now name a unit test or a test on real processes.
- **Real processes:** `cargo test --workspace --test succession`.

## What is not done
- A forged header of an ended epoch can still make a validator *receive* a long answer, before the answer is refused. The limit on an answer's length trusts the signatures.
- The simulator never seats a number a second time, and has no liar with a retired key. Forged history is tried only in the unit tests of catching up.
- There is no second version of the protocol. The one that tests use renames a hash.
