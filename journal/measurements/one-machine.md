# Where the wait goes on one machine

All figures are our own, from 150 validators at 40,000 tx/s on `internet`, on a machine of 32 cores without
AVX-512. Runs took 30 s, so a p99 is the fourth worst of 400 cycles, and moves by 25 ms or so by chance.
Stages are read from the validators' logs.
```sh
tidewater-lab generate standard w --network internet --seed 241 --seconds 30
TIDEWATER_LOG=info,tidewater_validator=debug tidewater-lab run w --out o --keep-logs
```

| p50 / p99, ms | At first, seed 202 | With [tables](../decisions/050-tables-of-multiples.md), seed 241 | `crash`, seed 235 |
| --- | --- | --- | --- |
| A round | 145 / 251 | 119 / 185 | 166 / 261 |
| Of that, from signing a vertex to sending it | 7 / 68 | 3 / 39 | 1 / 9 |
| From carrying a parcel to ordering it | 789 / 966 | 647 / 787 | 844 / 1,067 |
| Executing its height | 14 / 128 | 6 / 109 | 4 / 43 |
| Gathering 50 signatures | 70 / 148 | 55 / 103 | 70 / 116 |
| **The cycle** | **920 / 1,167** | **740 / 893** | **911 / 1,206** |

A parcel takes five and a half rounds, so what a hop loses is paid that many times. The slowest cycles are
those of the far regions. We believe that the rest of the tail is the largest venue's cycle, which 150 copies
execute at the same moment on 32 cores.

## The first second of a crash
After 49 were killed, two rounds in a row each took 300 to 560 ms. A validator that dies while sending has
reached only the nearest. Vertices that were already signed cite what it sent, so far validators must fetch
once. But the survivors then went on citing those last vertices, and caused a second fetch. Now an author
whose link has ended is cited only for a quorum, a vote or a certificate that the rest cannot supply.

| p99, and the twelfth worst cycle | Seed 231 | Seed 232 |
| --- | --- | --- |
| Cited like any other | 1,547, 1,440 | 1,307, 1,210 |
| **Left uncited** | 1,269, 1,160 | 1,303, 1,220 |

The twelfth worst is the p99 of a full run. So it helped on one seed of two: much depends on where in a round
the kill falls. The emulator makes this harsher than a real network, since it loses whatever a killed
validator was still holding, up to 150 ms of what it had sent. We left the emulator as it is.

We also thought of having survivors pass on a dead peer's last vertices unasked. That would save the first fetch
too. But it answers a fault with a burst of traffic, and liars could order it by dropping their links.

## Thin uplinks
At 200 Mbit/s a full batch takes 107 ms longer to reach everyone, and standbys took that for a carrier's fault:
3.3% of transactions were carried twice (seed 234). A standby now adds that time to its waits, going by its own
uplink and the batch's size, which no liar can change. Four full runs then gave 0.3%, 0.6%, 0.8% and 4.6%.

That is no cure. In one run of 30 s, while other tenants took 5% of the machine, the share was 28% and the p99
1,680 ms. Our guess is that a near standby then copies a whole cycle, and is late with its own parcels in turn.
Carriers have since been made to keep in their queue what their uplink cannot take. The runs with 0.3% and 0.8% had
that, the second on a host that was as busy.

## What did not help
| Tried | p50 / p99 | Without it | |
| --- | --- | --- | --- |
| Execution at `nice` 10 | 720 / 859 | 742 / 899, on a busier host | Seed 221 |
| At `nice` 5 | 725 / 919 | 732 / 922 | Seed 233 |
| At `nice` 10, and signatures checked within 15 ms | 732 / 934 | 740 / 893 | Seed 241. Rounds are 2 to 6 ms quicker, and a large height 70 ms slower. |
| `--node-set max_bulk_ms=2` | 718 / 925, at 4.3 µs | 711 / 872, at 3.8 | Seed 221, both with `nice` 10 and signatures checked at once |
| `--protocol-set anchor_pool_percent=50` | 747 / 918 | 740 / 893 | Seed 241 |
| No standbys, before the tables | 932 / 1,102 | 920 / 1,167 | Seeds 204 and 202 |

The last row was a wrong guess of ours: that copies were what kept the machine full. On a quiet host there were none.

## Left
Three of six full runs of `standard` had a stall of 706 to 740 ms, which set their p99. We first put that down to the
host's other tenants, and then it came on a quiet one. Those runs had no logs. The next step is to catch it with them.

It has not been caught. [Nine later runs](what-the-fixes-cost.md) of the mended code had a p99 of 824 to 913 ms, where each run with a stall had over 1,300. Of nine runs of `34ef07c` between them, three had
such a p99, and each was the first run of its series. That points to a cold machine, and does not prove it. On 158 machines the worst p99 was 781.

Where the two leaders are matters more than any of this. In a rough model of `world`, a leader in São Paulo costs
120 ms, one in Stockholm 50, and one in Mumbai 20. At 150 the first two are in Virginia and Mumbai. A leader's
score includes the votes that it is owed, so the review at round 64 is likely to keep one that is badly placed.
