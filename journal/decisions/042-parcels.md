# Taking the batches out of the vertices

**State:** in force
**Area:** mempool
**Decision:** Batches travel in parcels beside the vertices, which acknowledge them, and a parcel is ordered on enough acknowledgements.
**Cost:** More CPU, and an ordered parcel may have few honest holders.

## The problem
With 49 validators down, the other 101 are exactly a quorum, so every round waits for the slowest of
10,100 transfers. Those transfers carried the batches. A review of `4b490fc` on 148 machines, with
1,500-byte packets and 0.1% loss, found a p99 of 3,229 ms where we had published 999. It also found
that liars could halt the chain for good, by showing heavy private chains to one honest validator.
Those figures are the review's, and so is the outline of the design: batches travel in parcels,
vertices acknowledge them, and a height orders what has enough acknowledgements. Its model gave
1,076 ms with 49 down on a kind network, against 957 for the old design, and 1,317 with loss, against
3,568. So we expected to pay a little on a good day.

[The protocol](../../docs/design/protocol.md) has the rules. This page has the choices that were ours.
All figures below are our own.

## One parcel a round, and no tally
The outline carries tallies of acknowledgements from height to height, in the state that a checkpoint
certifies. But 49 liars may each invent 150 acknowledgements a round, and all would be in that state.

So each height counts afresh, over the uncollected history of its own anchors, and a carrier has one
parcel for each round. What is carried is then a bitmap for each round, and a number for each carrier.
No liar can grow it. A parcel that does not fit a height needs no queue, since it is counted again.

The price is CPU. Counting afresh was 3.5% of a saturated machine's profile in its first form. It has
since been made cheaper, and not profiled again.

## How many acknowledgements
| `k` of 150 | For | Against |
| --- | --- | --- |
| 67, the outline's | 18 honest holders | A quorum may hold only 52 honest authors. If the rest are never cited, an honest parcel never gets 67. |
| 52, which is `n − 2f` | Always reached | 3 honest holders, who must then serve everyone |
| **67 at once, and 52 after half the collection depth** | Both | A liar names an old round, and so is old at once |

We began with 52, until an attacker showed what three holders would have to serve. The two steps cost nothing that we can
see. In the simulator, with two anchors a round, p99 in ms on seeds 0 and 1:

| | `standard` | `crash` |
| --- | --- | --- |
| 52 | 775, 774 | 1,303, 1,530 |
| 67, then 52 | 782, 795 | 1,332, 1,312 |

```sh
tidewater-lab measure standard crash --validators 40 --seeds 0..2 --seconds 20 --rate 10000
```

**The hole in the last row was real.** We allowed a height only 1 MiB of such parcels, and guessed that
this would do. It did not: at 100 validators the p99 was 4,341 ms. An independent check then wrote
a test in which ten liars of 31 give heavy parcels to one validator, and an honest batch waited 6.5 s.
[Common and scarce parcels](046-common-and-scarce.md) replace that rule.

## Charging for waste, and not for work
The outline gives each carrier a budget of weight. But one that is large enough for the largest venue's
cycle, times 49, is many times the whole load. A liar cannot sign batches, so all that it can stuff a
parcel with is dead batches and copies. Only those are charged, and the budget is small. Under
`stuff-signatures` at 31 validators the p99 is 891 ms in the simulator.

We got this wrong three times, each by charging the honest.
- Decoys that were never to be ordered made the honest copy the fifth. Now only parcels on course count.
- A carrier that had jumped by a checkpoint did not know that its queue had committed. It carried one
  live batch among ninety dead ones, and was refused for ever (`sim --validators 8 --seeds 43`).
  Letting a lone dead batch pass mended that seed and not the cause, as a sweep then showed
  (`--validators 9 --seeds 2930 --rigour full`). The carrier now learns the checkpoint's nonces.
- A standby's copy that came just after the batch had committed was taken for a replay. Our first
  mend excused any batch that was in a recent parcel, which let liars replay half as much again as their
  floor. Now a batch is excused for two seconds after it commits.

## Three collapses
Each was the same mistake: answering delay with more traffic.

| What fed itself | Found by | Now |
| --- | --- | --- |
| A backlog took longer to upload than to lapse, and was carried again behind its own stale copies. Nine honest carriers had nothing ordered in 1,400 heights. | `sim --validators 20 --seeds 16 --rigour full` | A carrier's window halves on a lapse |
| A parcel that was only late was fetched from two peers after 20 ms, and from twice as many every 100. Each validator served 10.1 MB a second for 2.1 that it broadcast. | 150 validators on 8 machines | One peer, after 200 ms |
| On a saturated machine rounds were slow, so standbys carried, so rounds were slower. The share of duplicates was 1.05. | 150 validators on one machine | A standby's clock runs for at most 110 ms a round. The share was then 0.50, on a machine that was busier still. |

The simulator found only the first. Its validators have an uplink and a processor each, and the
other two need something shared.

## What came of it
With a third of 100 validators killed, on eight machines with loss, the p99 is 1,117 and 1,141 ms. The
first design gave 9,548 on the same machines, in one run that began late. On a kind network and one
nearly full machine it is a fifth slower than the first, where the model had said 4%.
[Another page](../measurements/runs-with-parcels.md) has every run.

A sweep of `858d2e9` found no breach of safety in 3,459 seeds, and 11 seeds that missed a bound:

```sh
tidewater-lab sim --validators 4..=16 --seeds 1000..4459 --rigour full
```

Seed 2930 is mended, above. In nine a batch waited too long, by up to 1.6 s: 1275, 2778, 2893, 3119, 3185,
3667, 3939, 4170 and 4225. In 3684 a validator asked an honest peer for three parcels of a liar's and got no
answer. The collection depth there is 4, so the peer had probably dropped them, and there is no message to say
so. [A later page](053-meeting-the-bounds.md) traces them.

## Not tried yet
Coded pieces, for thin uplinks. That is a real trade-off, and we have no figures of our own for it.
