# A cycle goes to its carriers first

**State:** in force
**Area:** clients
**Decision:** The standbys of a cycle of over 64 KiB are sent their copies once the carrier has read its own, or after 49 ms for each MiB of the cycle, and 49 ms at most.
**Cost:** A carrier that stalls before it reads has that long more until a standby acts, which is 25 ms for the main job's largest cycle.

## The problem
[On 150 machines](../measurements/where-the-time-goes.md#the-third-question) the slowest healthy cycles were all the largest venue's. They were signed after 38 ms, and reached their carriers after 269.
Each part left with its four copies, so the last part waited behind five times the cycle's bytes. Those 230 ms for 2.5 MB are about 90 Mbit/s, and the simulator shows the same with that limit:

```sh
tidewater-lab measure standard --validators 31 --seconds 10 --venue-uplink-mbit 90 --slowest 4
```

The three slowest cycles of seed 0 were the largest venue's, and each was carried after 219 ms. With this decision that venue's slowest was carried after 50.

## What it gains by itself
The cycles' p99 in ms, with `--venue-uplink-mbit 90`. The first row has this change alone. The others are fresh seeds, and also have [511](511-standbys-allow-for-the-dead.md), which is for crashes.

| Validators, seconds, seeds | Before | After |
| --- | --- | --- |
| 31, 10 s, 0 and 1 | 857; 858 | 782; 783 |
| 31, 8 s, 5200 to 5202 | 798; 768; 824 | 739; 754; 780 |
| 150, 6 s, 5300 | 865 | 756 |

The median does not move, and the venue sends the same bytes. A venue with a wide uplink gains nothing. **It was not measured on real machines.**

## The options
| Option | Verdict |
| --- | --- |
| [Watchers](440-a-large-cycle-is-uploaded-once.md) for these cycles too | A censored part would wait a round trip more, and for an upload. Not built. |
| Send a copy just before its hold would end, with a short hold | [The standbys' clock](320-standbys-wait-for-a-busy-committee.md) lengthens only the hold, so a busy committee would make copies again. Not built. |
| Wait for as long as the measured uplink needs | That measure counts five copies when one has been read, so the wait would fall to nothing. Not built. |
| **Wait until the carrier has read it, or as long as the first limit's 170 Mbit/s needs** | Chosen. Watchers are already timed in that way. |

An uplink that is known to be thinner keeps [its own rules](086-a-window-for-the-venue.md).
