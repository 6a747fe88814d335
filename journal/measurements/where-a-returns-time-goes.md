# Where a return's time goes

These are the 78 returns of [the run with faults on 150 machines](three-slow-cases-on-many-machines.md), at `0bf2a5b8`: two cores each, real delays,
0.1% loss, a private chain at 40,000 transactions a second, and 7 rounds a second. Each time is from a validator's own timeline, against three that had no fault.

| Seconds from the return: half / 90% / the last | A pause of 5 s (20) | A cut of 5 s (18) | A restart (40) | The limit, for a pause |
| --- | ---: | ---: | ---: | ---: |
| It keeps a new parcel, for which it needs `f + 1` links | 1.0 / 1.3 / 1.4 | 0.9 / 0.9 / 1.0 | 1.6 / 2.4 / 2.7 | 0.15 |
| It is within 4 heights | 1.4 / 2.0 / 2.4 | 1.5 / 1.7 / 1.7 | 1.6 / 2.1 / 2.8 | 0.6 |
| **Its graph is within 3 rounds** | **3.8** / 4.4 / 7.2 | **4.0** / 6.1 / 7.8 | **2.7** / 6.7 / 8.9 | 0.8 |
| It signs within 2 rounds | 3.9 / 4.5 / 7.2 | 4.1 / 6.2 / 7.8 | 4.8 / 6.7 / 9.0 | 0.8 |

**The limit** is one round trip to the `f + 1`th nearest peer (0.15 s) to learn the gap. Then two bring 4.5 MB of heights and 2.5 MB of vertices together, from many
peers. Executing 200,000 transactions takes 0.15 s, and checking 5,400 vertices 0.2 s.

## What it waited for
In its first 4 s, one paused validator's ordering thread computed for 2.4 s, where the work needs about 0.5. A profile on one machine put a third of such a thread in
`Intake::blame`, which walked all the late vertices beneath each one that had waited. The rest of the time it waited.

- **Rounds, 2.4 s.** They were asked for only once the heights had come, of one peer at a time, 13 rounds to an answer, and every other request went
  to a peer drawn by lot. Between answers lay 0.6 to 1.4 s: a far peer's new link needs four round trips for one, and a request that takes over 0.6 s counts as failed, so
  the next is by lot again. Reading an answer took 0.05 to 0.1 s. The median is about the 32 rounds after which the gap is collected, so fetching gained almost nothing.
- **Links, 0.9 s.** Every link had ended after 4 s of silence. A new one waits for a dial, and takes three round trips.
- **Heights, 0.5 s.** They come from many peers at once, and are near their limit.
- **Not the cause:** execution, parcels, and the pacemaker. A validator signs within 0.1 s of having the graph, unless it is still starting.

## A flaw in the lab
Eight of the 18 returns from the cut were reported as 0.7 to 0.9 s, and had taken as long as the rest. Their venues' machine was in the region that was cut, and
so had seen no newer header than theirs. A current header must now also be at most 2 s older than the return. The earlier medians for cuts are too low.
