# What liars may ask for, and what they may have copied

**State:** in force
**Area:** ordering
**Decision:** A peer that is proved to have lied gets a sixteenth of the budgets for requests.
**Cost:** A flooder that signs no twins is not convicted.

All figures are our own, from the simulator at 31 validators unless another size is given.

## A flood
Under `flood` an honest validator used three times its healthy CPU, where the aim is twice. Most of what it sent was the same
parcels and the same graph, asked for again and again within the budgets.

| Option | |
| --- | --- |
| Serve each thing to a peer once | At 150 the chain makes new things faster than a peer's budget, so it would change nothing there. |
| Lower the budgets | The honest need them when liars hide things. |
| **A sixteenth of the budgets for a peer that is proved to have lied** | Chosen. It is still served, since it may be honest and on an old disk. |

| Seeds 0 and 1 | Mbit/s sent | Signatures a second | Cores for ordering |
| --- | --- | --- | --- |
| `standard` | 2.8, 2.7 | 425, 426 | 0.02 |
| `flood`, before | 154, 154 | 935, 936 | 0.07 |
| `flood`, after | 14, 14 | 459, 459 | 0.04 |

```sh
tidewater-lab measure standard flood --rate 10000 --seeds 0..2
```

**A flooder that signs no twins is not convicted**, and keeps the whole budget. It can have no more signatures checked than it has
slots, but 49 of them can draw 170 Mbit/s of vertices and parcels from each validator, and more of history. So that this cannot
hold up a carrier, an answer of over 16 KiB now goes in the lane of history, behind parcels. Before, it went ahead of them.

## Copies
A decoy parcel makes all of a batch's standbys give up at about the same time, so each honest one carries it. That lasts until the
venue has learnt to use another carrier. The aim for `duplicate_share` is 0.25.

| Run | `twin-parcels` | `smother` | `orphan` |
| --- | --- | --- | --- |
| 60 s with the fault at 20, as the workloads are; seeds 0 and 1 | 0.06, 0.15 | 0.05, 0.15 | |
| 20 s with the fault at 5; seeds 0 to 2 | 0.14, **0.39**, 0.07 | 0.06, 0.18, 0.08 | 0.07, 0.12, 0.09 |
| 8 s with the fault at 2, at 100 validators | 0.24 | **0.29** | 0.10 |

```sh
tidewater-lab measure twin-parcels smother --rate 4000 --seconds 60 --fault-at-s 20 --seeds 0..2
tidewater-lab measure twin-parcels smother orphan --rate 10000 --seeds 0..3
tidewater-lab measure twin-parcels smother orphan --validators 100 --scaled --rate 10000 --seconds 8 --fault-at-s 2
```

So the aim is met over a workload, and missed over the onset alone. We left it. Only acknowledgements tell a standby's parcel from
another decoy, so standbys that took turns would have to be 450 ms apart, and liars among them would add that to the wait. These
are already the liars that make cycles wait longest.

**Four copies of a batch are free, though a venue hands it to five validators.** The fifth is charged only if every standby was
wrong, and a carrier's floor pays for a few such. Under `stuff-bytes`, with three free copies for the liars, 3.5 to 3.7 times the load
is ordered only to be dropped. A fifth would add the whole load again.

## Two liars had gone soft
`slow` aimed at a fixed time, though a leader is waited for longer when the quorum is late. `withhold` only ever deceived too few
to be suspected, which sending along had made harmless.

| Cycle p99 in ms, seeds 0 to 2 | |
| --- | --- |
| `slow`, before | 1,214, 1,218, 1,162 |
| **Following the quorum** | 1,428, 1,446, 1,163 |
| `withhold`, before | 959, 1,072, 922 |
| A third of the crew show a few, and turn every 32 rounds | 1,430, 1,688, 1,470 |
| **Two thirds do** | 1,549, **2,863**, 1,479 |
| All do | 1,870, 1,945, 1,217 |

```sh
tidewater-lab measure slow withhold --rate 10000 --seeds 0..3
```

We kept a mixture, so that both ways stay under test. It misses the aim of 1,600 ms on one seed of the three.
