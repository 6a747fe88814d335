# The first primaries retire, and a young parcel costs no walk

**State:** in force
**Area:** ordering
**Decision:** A primary's score stands still while it leads, so the first two leave at round 64. A height walks the graph only for parcels that the walk could pass.
**Cost:** Every epoch changes its primaries once, even good ones. The simulator's timings shifted.

## A far primary stayed
By a model of the world's round trips at 150 validators, a primary in São Paulo or Sydney makes the p99 about 840 ms, where one in Virginia, Ireland or Tokyo makes it 725.
The review at round 64 was to replace leaders outside the best two thirds. But everyone waits for a primary, so it is always cited, and scores well wherever it is.

| Option | Why not, or what it gave |
| --- | --- |
| Leave out only the rounds that it leads | A far primary is then early for the next round, so its other votes are inflated too. Argued, and not run. |
| Retire the first two, as a rule of its own | A prototype took the later p99 from 877 to 719 ms, in one run at 72 validators with a primary in São Paulo. Successors' scores would still rise by leading. |
| **Freeze a primary's score** | One rule does both: the first two have earned nothing, and fall out at the review. It was not timed again. |

Protocol 11 scores as it did. Liars that lead from the start lose their seats at round 64 for nothing, so a measurement of lying leaders must begin after it.

## The walk
A parcel that is short of timely acknowledgements may be borne out by the graph. Finding that out took 6.3 ms at 150 validators, in a third of all heights, just before the next vertex was signed.
Nothing of the last three rounds can be borne out, so a younger parcel now costs no walk. In a prototype that took the mean height from 2.7 to 0.8 ms. The walk for an old parcel, which liars can force, now intersects bitmaps. No height changes.

The simulator had not charged for any of this, and so had missed it. It now charges 400 ns for each vertex that a walk visits, which is estimated from those two figures.
