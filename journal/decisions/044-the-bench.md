# A bench of anchors, and one deadline

**State:** superseded by [047](047-lineups.md)
**Area:** ordering
**Decision:** A small bench of anchors keeps its seats until they fail, and a round has one deadline.
**Cost:** The first bench is a lottery.

## The problem
Anchors came from a pool of 51, ranked by citations, and liars won 76% of its slots by citing each
other. They then left each slot one certificate short. That earned no strike, and doubled a grace that
every validator then waited out. A review of `4b490fc` measured a p99 of 6,593 ms at 150 validators,
and up to 22,245 at 31. It proposed a small bench whose members keep their seats until they fail, and
waits that grow only on evidence that `f` liars cannot make. This replaces
[the earlier schedule](021-anchor-schedule.md).

Since this page, [two leaders with deputies](047-lineups.md) have replaced the eight turns, and
[the deadline is no longer put off](055-one-deadline.md).

## How many
Our own figures, from the simulator: p99 in ms on seeds 0 and 1.

```sh
tidewater-lab measure standard crash --validators 40 --seeds 0..2 --seconds 20 --rate 10000 \
  --protocol anchors_per_round=2 --protocol bench_seats=16
```

| Anchors a round | Seats | `standard` | `crash` |
| --- | --- | --- | --- |
| **1** | **8** | **777, 774** | **1,352, 1,275** |
| 2 | 8 | 782, 795 | 1,332, 1,312 |
| 2 | 16 | 797, 797 | 1,322, 1,339 |
| 2, from the best 40% | 8 | 782, 795 | 1,332, 1,312 |
| 3 | 12 | 783, 786 | 1,255, 1,257 |

We expected more anchors to help, as they had when vertices carried batches. They hardly do. A parcel
needs 67 acknowledgements from anyone, and every anchor cites 101 vertices, so no particular vertex has
to be reached. Each further anchor is one more slot that a liar can leave undecided, so we took one.

## One deadline
A round had several waits, which added up, and one vote for a withheld anchor bought a liar 250 ms.
Now a validator waits for three things at once: the last round's anchor, the votes for the one before,
and the certificates for the one before that. There is one deadline for all, 240 ms after its own last
proposal. The waits double only when more than `f` distinct anchors have failed.

Waiting for certificates is new. A seat is lost if the history lacks a quorum of them, so without that
wait, prompt abstainers could unseat honest anchors.

## Wrong guesses
- **That one fixed deadline was enough.** A round that needs a fetch outlasts it. If liars make every
  round need one, nothing is decided until `f + 1` anchors have failed, which is 50 rounds. That one
  cause was behind six liars' figures: `split` 4,852 ms, `unseat` 4,736, `equivocate` 3,056. The
  deadline is now put off once for a vertex that has come and whose history is being fetched.
- **That liars could not use that.** `drag` went from 1,265 to 2,488 ms. Two ways to get the longer wait
  for nothing are closed. It can still be bought, at the price of having an accomplice doubted.
- **That 75 ms after the quorum would do.** The review had said 150, the slowest honest link, and we
  thought that the 240 ms covered it. It is 150.

## Left
The first bench is a lottery. On seed 0, five of its eight seats were liars', and `split` chained
undecided slots for 15 rounds: 4,582 ms, against 1,646 to 2,314 on three other seeds. It happens once,
since those seats are then lost. [Aiming the liars again](037-aiming-the-liars-again.md) has the runs.
