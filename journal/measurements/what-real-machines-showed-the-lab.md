# Three findings from real machines

An independent check ran 68054f5 with a machine for each of 150 validators. These three of its figures are not our own. The rest are.

## Two of 14 runs could not be checked
Validators stopped a fixed time after the scenario, which our own documented command set to 14 s. The checker needs the log up to the
last height that it has read anything at, and it may go on reading for its whole patience. It also read the log through one TCP
connection, which with 0.1% of packets lost is slower than a busy chain. We found this by reading, and have not reproduced it.

A longer time would only move the edge. So a venues' machine now listens on a port while it works, and validators' machines stay for as
long as any does. A follower that is behind reads eight spans of the log at once, from different validators. Both have run only on loopback.

## 36 of 640 newcomers were turned away
The report did not say which had a key. Pests run on the venues' machines, so one visit in eight is to a validator that is being
misused from the visitor's own address, and half of the visitors are strangers: 40 of 640.

We gave the pests the visitors' address on loopback, at 4 validators with TLS (c4017d9, with `source` in `pests/target.rs` set to none).
Of 30 strangers 28 were refused, as their address had its share of the readers of the log, and **none of those with a key**. That
share of 40 is 37. Strangers at one address are one party by design, so the API is unchanged, and the report counts the two kinds apart.

## Two of 49 wiped validators were not current after 30 s
**The cause was found, and [mended later](../decisions/731-a-gap-is-fetched-in-spans.md).** We first suspected a fault in opening reads, which 56ff682 had mended, but it happens there too.

| `wipe`, on `internet` | Seconds until current |
| --- | --- |
| Simulated: `measure wipe --validators 150 --seconds 34 --fault-at-s 12 --rate 20000`, before bounded history | All within 3.5 |
| 40 real processes, 56ff682 | 6.6 to 9.0 |
| 100 real processes, c4017d9 with the limiter's longer memory | 4.2 to 8.7 |
| 150 real processes on a busy machine, with `uplink_mbit = 250`, 56ff682 | Median 11.7; then 19.8, 33.4, and one never |

The one that never came back had all the heights after 5 s. It then needed the 32 rounds beneath them, and every later one. In 8 s
it got about 52, while the chain made more than that. So it fell 16 heights behind, took heights again, and began again.

Whole rounds are asked of one peer at a time, taken in turn from anywhere in the world, in answers of 1.5 MB. A link's congestion
window starts at 128 kB, so by our arithmetic a far peer's answer takes about a second, and at 150 validators holds little more than a second of the
graph. The simulator has no congestion window, which would explain why it shows nothing. Asking near peers, or several for different
rounds, should mend it. Neither had been tried.
