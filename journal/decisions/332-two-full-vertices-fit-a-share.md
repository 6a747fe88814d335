# Two full vertices fit a share

**State:** in force
**Area:** ordering
**Decision:** An honest vertex takes only as many acknowledgements as let two such vertices fit its author's share of unproved history: 50 at 64 validators, 68 at 100 and 93 at 150.
**Cost:** When all carriers are busy, some skip a round. Nothing changes up to 36 validators.

## The problem
With [spreading](330-early-batches-wait.md) and [the allowance](331-an-allowance-for-bursts.md), `auction` took 2.4 to 2.9 s at 31 simulated validators, and 4.5 s at 64 and at 100.
At 100, heights' stamps were 118 and 337 ms apart by turns, and execution stood idle for half of the time.

A share is one vertex with an acknowledgement for every carrier, plus 4 KiB. In an auction every carrier sends a parcel in every round, so every vertex is full.
At 31 three of those fit a share, and at 64 two do not. So every other round needed the slow path.

## The options
`tidewater-lab measure auction --validators 64 --seconds 4 --fault-at-s 2 --step-ms 400`, seed 0, one run each, in ms. The long step keeps standbys' copies out of the comparison.

| | Burst | Longest beside it | Round, p99 |
| --- | ---: | ---: | ---: |
| Before | 4,468 | 2,830 | 356 |
| Smaller parcels, `uplink_burst=60` | 6,803 | 5,160 | 356 |
| Uplinks of 10 Gbit/s | 2,741 | 1,427 | 320 |
| A share with room for three times the acknowledgements | 2,439 | 1,168 | 142 |
| At most 32 acknowledgements | 3,332 | 1,812 | 130 |
| **At most 52,** which is about what was chosen | 2,675 | 1,287 | 135 |

The larger share is quicker. But it more than doubles what liars can make everyone fetch from one honest validator, and no attack was run on it.
The last three rows are of a later commit than the first three, with the same rules for bursts.

My first guess was that full uplinks made the leaders late. The run at 10 Gbit/s ruled that out, since its rounds stayed slow.

## Where bursts stand
Simulated, with default settings and `--seconds 4 --fault-at-s 2`. Each is one run.

| | Burst | Longest beside it | Target |
| --- | ---: | ---: | --- |
| `giant`, 150 | 1,779 | 828 | 2,000 and 1,500: met |
| `giant+crash`, 64 | 2,447 | 1,120 | |
| `giant+censor`, 64 | 2,507 | 1,898 | |
| The same, once standbys gave a bursting venue's carriers eight rounds | 2,668 | 2,361 | 1,500 beside it: missed |
| `auction`, 64, two seeds | 2,936; 2,916 | 1,494; 1,305 | |
| The second seed, with those eight rounds | 2,674 | 1,398 | |
| `auction`, 100, before this decision and those eight rounds | 4,463 | 2,630 | 2,500 and 1,500: missed. It takes 24 GB, and was not run again. |

On ten real validators on `internet`, a cycle of 600,000 took 4.2 s through `submit` and 5.2 s through the gateway. It had taken 11.3 and 10.6 s.
Four single payments of the same venue meanwhile took 0.5 to 2.0 s, where they had taken 0.7 to 0.8. These are single runs on an overloaded machine, and the new program had assertions on.

## What stands in the way
- **TCP's slow start.** In `giant` at 150 the furthest carriers have their parts 0.5 s after they were sent. [Giving each part to the carrier that should finish it soonest](../set-aside/soonest-carriers.patch) took `giant` from 1,782 to 1,619 ms at 150, and from 2,139 to 1,889 at 31.
  But near carriers then pass their windows when other venues burst too: `auction` rose from 2,791 to 3,066 at 31. It was set aside, and has not been tried since this decision.
- **Copies.** Standbys still carry a quarter of an auction again, since a carrier that waits for room looks like a censor. Longer holds cure that, and cost the same venue's other cycles time among censors.
- **A carrier's window.** All the windows together are about as large as an auction. With `window_weight` doubled it took 2,473 ms at 31, where it had taken about 2,800. Liars could then make a validator hold twice as much.
- **The venue's own upload.** Each part goes to five validators at once, so on real connections copies are ahead of later parts, and of the venue's small cycles. The simulator gives each request a connection of its own, and cannot show that.
  Sending a standby its copy only when its hold would end should help, and was not built.
