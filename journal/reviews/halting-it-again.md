# Halting it again

## The problem
Two earlier designs were each halted by their first fresh attacker. So someone with the source, and no part in the defence, was given an hour to halt
bounded history at 100 validators or more. A cycle of over 5 s counted as a win, and so did 800 MB at 150 validators. **It fell in four ways.**
None of them makes anyone fetch much, so the bound on bytes held. What fell was the step from "rounds go on" to "heights go on".

All figures are our own, from the simulator, in ms. The validator is a draft of 6862c13, and the liars were added by the commit that added this page.

```sh
tidewater-lab measure NAME --validators 100 --scaled --rate 200 --seconds 9 --fault-at-s 1 --seeds 0..2
```
| | Longest cycle, seed 0 | Seed 1 | Longest round | What it costs the liars |
| --- | ---: | ---: | ---: | --- |
| `frame` | no end | no end | 1,382 | One conviction |
| `spoil` | 11,429 | no end | 1,132 | One conviction in every third round |
| `seesaw` | 10,044 | 11,300 | 633 | Nothing: no twin, and no suspect |
| `outrun` | 10,041 | 1,881 | 8,809 | One primary. On seed 1 they had none. |

"No end" means that cycles were still unanswered when the run stopped, 17 s after they were due. At 64 validators `seesaw` had no end on two seeds of three.
The rows for `frame` and `spoil` are of a draft that shunned two leaders in a round, and not four.

## Rounds go on, and nothing is decided
The liars supply quorums and vote for nobody. An anchor is then never skipped, and is committed only if **every** honest validator votes for it and certifies it.
An undecided slot waits for the one three rounds later. So it is enough that in every third round one honest validator signs without one honest vote.
The pacemaker lets it: at the deadline it signs with any quorum. Three liars differ only in how they keep that vote from being cited.

- **`frame`** makes its author a suspect. Arrivals were remembered by slot, so a dangling vertex that was sent early lent its time to a twin that was signed later,
  and the twin's honest parents were accused of being late. That was a plain bug, and is mended here. But the page on the protocol said that having the honest
  accused only costs time, and it cost every certificate: a suspect's vote is not cited while any other author might yet come, and a few liars are always about to.
- **`seesaw`** makes it too heavy. The mule cites one full vertex of a liar's and everyone else another, and the two are more than a share. The slow path is the cure, but
  while a liar might yet come it began only at the deadline, which is when everyone signs. Backoff lengthens both alike. Two full vertices fit one share below about
  60 validators, so **no test at 31 could have shown this.**
- **`spoil`** makes it rest on a convict. The slow path then begins at once, but a fetch and two hops outlast 340 ms.

Backoff does not come in time for any of them, since it needs `f + 1` distinct leaders to fail.

### Mends that were tried
These were prototypes, which are not in the repository. Each figure is the longest cycle, over two or three seeds at 31 validators with `--seconds 12`, or on
seed 0 at 64 for `seesaw` (seeds 1 to 3 in the first row). The bug that `frame` uses was still there.

| | `frame` | `seesaw` | `spoil` | `split` and `unseat` |
| --- | ---: | ---: | ---: | ---: |
| As it was | no end | no end | 8,620 | 2,534 |
| The slow path begins once a vote is held and cannot be cited | no end | no end | 8,346 | |
| Up to two more waits for a vote that is held and cannot be cited | 3,090 | 3,567 | 9,642 | 2,520 |
| Both | 2,310 | 3,613 | 8,229 | |
| Up to two more waits for any vote that is held, or might yet come | | | 4,158 | 3,344 |
| The same for the anchor too | | | 3,600 | 4,509 |

A certificate is worth far more than the wait for it, since without one the same validators wait three rounds anyway.

A wait that grows while the next height is overdue still left `spoil` at 5,002 to 8,812 over four seeds at 31 validators (`--seconds 15`). A validator that held the mule's
vote and could not cite it, while other votes were still on their way, found no quorum in either alone, and signed at once. Two of those and the liars are `f + 1`, so all
the rest followed. Counting both together gave 3,213 to 3,476. At 100 validators it gave 3,177.

**Those prototypes end the halts, and still miss 5 s,** because lying leaders use up the longer waits. `seesaw` had a cycle of 5,807 at 100 validators. `split`, taught to aim at the longer
waits, passed 5 s on one seed of 36 at 31 validators, with 5,350 (`--seconds 10 --fault-at-s 3`). We guessed that only the wait for votes should grow, and not that for the anchor.
That took `seesaw` to 4,722, and `split` to 8,160.

## One height, and forty-nine false sources
`outrun` uses the collection round. A missing parent is excused at or below it, so a validator that is one certified height ahead accepts, and cites, what nobody else can.
The argument for safety says that whoever lacks the header can fetch it, and that is so. But catching up asks one claimant at a time, in order of id, and gives each a second.
At 31 validators one round lasted up to 6.7 s. Until the liars claimed the height it lasted 0.65 s.

A prototype of a mend has a stalled validator ask every claimant that has a vertex parked with it, all at once, so that liars take nobody's turn. The longest cycle
fell from 8,311 to 2,475 at 31 validators, and to 2,451 at 100.

## Memory, while nothing is collected
Invented acknowledgements and invented words are each bounded for a round, and a stall in commits makes the graph hold over a hundred rounds. A draft of `glut`, which stalled by
`frame`, had a validator hold 20 MB at 31 validators and 67 MB at 64. Both stocks grow as `f × n`, which makes 350 to 400 MB at 150, before any twin, parked vertex or parcel.
About 360 are left of the 800. That is an estimate: it was not run at 150. `glut` as it is stalled commits for 11 s at 100 validators, and had 95 MB held, which would be about 210 at 150.
So the bound on memory depends on the bound on a stall.

## What held
- **Answers that overlap.** A server begins its answer with the author after itself, so liars with consecutive ids make all answers alike. `bare-quorum` with such liars,
  at 150 validators for 16 s, had a longest round of 902 and a longest cycle of 3,627. Its first strike had 6.7 GB fetched. We expected the servers' budgets to run out, and a stall of
  half a minute. Probably it held because each delivered chain is also asked for by name. Giving the holders consecutive ids did even less.
- **By reading only:** the ends of conviction periods, `was_told`, the stock of twins, the window of echoes and the silence of peers gave no attack.

## Not tried
Flooding one honest validator's processor while the rest abstain, parcels and standbys, checkpoints, and any of this on real processes. Nor does the simulator charge for deciding slots:
every undecided round is decided afresh at each step, and a run with a long stall took several times the usual processor time.

## What we took
The three halts of the heights have one cause, which is that the wait for an honest vote was shorter than the time for which liars may delay one, and did not grow in time. So the wait now grows by 340 ms for each round by which the
next height is overdue, and falls back with that height. We chose that over waiting longer for a vote that is already in hand, since liars can also make an honest vote late altogether. The slow path begins as soon as a needed vote is held and
cannot be cited, and the mend for `outrun` is the prototype above.

Our own figures, as mean p99 and longest cycle, from a draft with switches. It lacked the mend that counts held and coming votes together, and `frame`'s bug was already mended.

```sh
tidewater-lab measure split spoil --validators 31 --scaled --rate 300 --seconds 12 --fault-at-s 2 --seeds 0..4
```
| | `split` | `spoil` |
| --- | --- | --- |
| Two more waits, only for a vote that is held and cannot be cited | 2,407 and 2,889 | 8,482 and 11,043 |
| **One more wait for each round overdue** | 2,438 and 2,978 | 3,408 and 3,917 |
| The same, for votes only and not for the anchor | 2,476 and 3,135 | 3,295 and 3,637 |
| The first and the second together | 2,438 and 2,978 | 3,706 and 5,044 |

The draft let the wait grow by two steps. Six gave the same figures on 42 other runs, so we allow eight, which covers the 2.1 s of the bound.

**The target of 5 s is still missed,** by the attacker's figures above, and nobody new has attacked these mends. Two of the four holes were of our own making in this design: we had let "someone may yet come" keep a vote uncited, and told
ourselves that honest validators would not stay suspects for long.
