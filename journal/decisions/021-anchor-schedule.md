# How many anchors, and which

**State:** superseded by [047](047-lineups.md)
**Area:** ordering
**Decision:** Each round has four anchors, drawn from the best placed third of the validators.
**Cost:** Each further anchor is exposed to faults.

## The problem
A batch is ordered when an anchor reaches its vertex. If no anchor of the next round cites that
vertex, it waits a whole round more, and the model says that this is what sets p99 for the far
regions. More anchors reach more vertices. But every anchor is waited for, and one slot that some
vote for and others do not holds everything up for three rounds.

## The options
All figures are our own: `standard`, 150 validators on 19 machines of 8 cores, 25 s, seed 1, one run
each, set with `--protocol-set anchors_per_round=K --protocol-set anchor_pool_percent=P`. The model is
`journal/measurements/scripts/latency_model.py` with 4 ms of work a hop.

| Anchors a round | From the best | p50 / p99 ms | Rounds a second | Model's p99 |
| --- | --- | --- | --- | --- |
| 1 | 100% | 666 / 1,059 (*) | 8.9 | |
| 2, lingering 40 ms | 12% | 574 / 730 | 8.9 | 590 at 45 ms, 673 at 30 |
| **4** | **34%** | **559 / 719** | 9.2 | 668 |
| 8 | 34% | 560 / 709 | 9.1 | 599 |
| 16 | 50% | 593 / 736 | 8.4 | |

(*) This build lacked link-time optimisation, which costs about 20 ms (8 anchors gave 575 / 734 on
it). And a third of its rounds had no anchor, because the rule at the end of this page takes far
validators out of their slots. So it overstates the cost of choosing anyone.

Under `liars` (45 s, seed 2), where fewer anchors should mean fewer bad slots:

| Anchors a round | p50 / p99 ms |
| --- | --- |
| 1 | 714 / 1,780 |
| **4** | **665 / 1,395** |

Four drawn from anyone, against four from the best third, on the final code with the machines in eight
sites and the network's own delays (p50 / p99 ms):

| | Anyone | The best third |
| --- | --- | --- |
| `standard`, seed 52 (30 s and 70 s) | 594 / 760 | **569 / 722** |
| `liars`, 45 s, seed 22 | 789 / 2,742 | **759 / 2,131** |

## The choice
Four, from the best third. Eight is no better by more than runs differ, and is exposed to twice as
many faults.

## Wrong guesses
- **That one anchor would do better under liars.** It did worse. A lone anchor that is skipped, or
  taken out of its slot, leaves its round with no height.
- **That lingering would pay.** A well-placed anchor has about 45 ms to spare before anyone waits
  for it, and the model said that spending them on gathering far vertices gives 590 ms. We built it
  (0bb58f3, removed in 9725c6a). On real machines the spare time was not there: rounds slowed by as
  much as was saved. The model's own result flipped between 590 and 651 with the number of anchors,
  which should have warned us that it sat on an edge.
- **That eight would reach the model's 599.** São Paulo's vertex gets to Virginia about 10 ms before
  Virginia proposes, and a sync and a batched read use that up often enough to stay in the last 1%.

## A schedule that can change at every height
A validator proposes two or three heights ahead of what it has committed. If the schedule could gain
an anchor in that time, some would not wait for it, and its slot would be left undecided. So the next
eight rounds are named in the committed state, and a named round can only lose anchors. It loses one
that is skipped, or that got under half the votes of the best in the last height: that is how the
dead and the shunned leave within three or four rounds instead of eight.
