# A pace for each venue

**State:** superseded by [075](075-one-rate-limiter.md)
**Area:** mempool
**Decision:** Carriers pace each venue, so that its flood cannot fill the heights.
**Cost:** It held at 7 validators and missed its target at 150.

[One rate limiter](075-one-rate-limiter.md) has since replaced this design.

## The problem
A venue's batches are valid, so every validator must execute them. One that hands 28 of the widest transactions to
every carrier doubled the others' p99 at 7 validators, and `noop`s did worse. Fair turns at each carrier do not help:
the carriers are not the bottleneck, and the small venue's batch waits in the same height as the flood.

## The options
None but the last was built. They fail on figures that we already had.

| Option | Against it |
| --- | --- |
| A limit at each carrier | An honest cycle uses 2 to 20 carriers, and a hostile venue 150. What suits the one is ruinous from the other. |
| A rule of the protocol | By the time a height leaves a batch out, every validator has received and checked it. And operators could not choose shares. |
| Spare capacity, found by watching the wait | The signal comes when the harm is done, and liars control it. |
| One rate for the whole chain | The main job's largest venue needs 0.4 MB of weight a second, and 6 with a signature on every transaction. |
| **As much as all the others together, or a fixed rate** | It grows with the honest load, whatever that is made of. Chosen. |

Every carrier sees every parcel, so each can apply that rule with no message. Each other venue counts for no more than
the fixed rate, or two that flood would lift each other without end.

## What went wrong first
Our own figures, as in [the API's shares](060-shares-of-the-api.md#the-result), on a loaded machine. `standard` gave 741 and 762.

| | `wide` | `noops` |
| --- | ---: | ---: |
| The rate, lots, and at most a parcel unseen | 1,245 | 1,413 |
| Light parcels rationed, and a surge starts slowly | 756 | 754 |

- **The rate held, and the wait did not.** We looked for the cost in execution, and the logs showed 22 ms at the worst.
  They also showed every vertex with exactly seven acknowledgements. Pacing had turned the flood into a trickle of small
  parcels, each carrier had spent its burst of slots, and a vertex can acknowledge only as many as come in a round. So the
  backlog never drained. Any venue could have done that with no weight at all.
- **Carriers all start at once.** None has seen the others' parcels yet, so each takes the whole burst for its own. In
  a model of the carriers alone, the worst tenth of a second had 8 MB at 7 validators and 10 at 150. A venue that brings
  far more than usual now waits by lot and starts slowly, and those fell to 2.9 and 3.8.
- **What held at 7 failed at 150.** Carriers drew lots over one second, which for 150 of the widest batches is ten times the
  venue's rate. Each wave made parcels slower to be seen, and so the next wave larger. The lots are now spread so that
  the batches would leave at that rate even if none were ever seen.

| 150 validators on one machine of 32 cores, 30 s, seed 13 | p50 / p99, ms | MB | Busy cores |
| --- | ---: | ---: | ---: |
| `standard`, just before the next row | 818 / 1,171 | 436 | 17.7 |
| `pests`, lots over one second | 1,443 / 6,520 | 550 | 25.6 |
| `pests`, lots spread | 843 / **1,269** | 467 | 25.2 |
| `standard`, on that code | 695 / 825 | 433 | 20.7 |

**That is 1.54 times `standard`, and the target was 1.25.** While the pests were at work, 28 to 30 of the cores were busy:
the hostile venue doubles the load, as the rule allows, and 150 validators' shares for strangers come out of one machine.
We believe that a machine for each would meet the target, and have not shown it. Halving the pace might meet it here,
but the largest honest venue would then be slow to clear its backlog after a stall.

## What it costs
In the simulator at 31 validators (`measure standard crash censor besieged --scaled --rate
8000 --seeds 0..2`), `standard` and `censor` gave the same figures as a build without the pace, and `crash` within
2%. `besieged` gave 1,636 and 1,647 against 1,546 and 1,652, with other changes between the two builds. The price falls on the unusual:

- A venue's first large cycle after a quiet time waits about 300 ms longer.
- A venue that is alone on a chain gets about 45,000 settles a second, until operators raise `venue_mb_s`.

## What a hostile venue can still do
These follow from the design, and have not been measured.

- **Bursts.** One that builds up a usual volume, rests, and then hands a cycle to every carrier gets about 40 MB through
  before any has seen the others', and is then silent for 20 s. Whatever an honest venue may send at once through an
  eighth of the carriers, a hostile one may through all.
- **Copies.** One batch that is sent to every carrier is carried by all who have not seen it. The venue pays afterwards,
  but the carriers' budgets for waste pay too.
- **Uplinks.** Its whole rate at three carriers of 150 fills their uplinks. Other venues go first there, but behind
  a batch that has left, so a standby may have to carry for them.
- **A liar's help.** A lying carrier keeps to no pace, only to its window.
- **Each hostile venue has its own rate**, and raises the others' by as much.
