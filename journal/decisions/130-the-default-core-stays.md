# The default core stays, and the next one is a preview

**State:** partly superseded by [230](230-one-core.md)
**Area:** ordering
**Decision:** The next core did not pass its gate, so real chains keep the released core and its standbys. The next core, last mended at `1189ee40`, stays as a preview for test chains.
**Cost:** Liars still cost a real chain seconds. It has no coded parcels, no privacy and no change of validators. The tree holds two cores and two data planes, with about 170 tuning numbers where the aim was 60.

## The gate
We would switch only if the next core was better overall, passed 10,000 fresh seeds and 50 at 150 validators, and one independent attacker found nothing new in an hour.

| | Result |
| --- | --- |
| Better overall | Not shown. It was quicker among liars on one machine. With a machine for each validator, and the other two previews, [it was slower in all four workloads](../measurements/protocol-10-on-many-machines.md). |
| Seeds | Not passed. About one in 2,500 [waits beyond its bound](../bugs/ordering/a-lying-leader-outlasts-the-bound.md), and three tries at a mend each cost more elsewhere. The full sweep was never run. |
| An attack | Not passed. Each of three found new faults, and some of those came from mends. [The last mends](128-mending-the-third-attack.md) have met no attacker. |

## The options
| Option | Why not |
| --- | --- |
| Switch anyway, since the default core has worse open bugs | The gate exists for just this temptation. Its format would also freeze while attacks still change it. |
| Delete the next core | Changes of epoch, privacy and coded parcels work and are tested, and would all go with it. |
| Delete the standbys, which [lost to coding](119-coded-parcels-go-near-first.md) | The default core needs them. |
| Keep it as a preview, which a real chain refuses | |

**A wrong guess.** We built the changes of epoch, privacy and coding on the next core alone, expecting it to pass. A change that deleted the default core was drafted too, and removed about 27,000 lines, but never passed every test.
