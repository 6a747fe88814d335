# Acknowledging by digest, or by bitmap

**State:** in force
**Area:** mempool
**Decision:** Vertices acknowledge parcels by digest, since a bitmap would add 90 ms to the p99.
**Cost:** Larger vertices.

## The problem
An acknowledgement names its parcel in full, in about 46 bytes. A vertex usually has a handful, and a liar's may have 150,
which makes it fifteen times the usual size. Starfish announces a parcel in its carrier's vertex, and the others then
acknowledge it with one bit. That keeps every vertex to one packet, whatever anyone does.

## What we built
A bit can name only a parcel whose announcement is in the acknowledger's history. That rule is all that affects the wait, so
we built the rule and kept the encoding (`a3864fe`). The figures are our own, from the simulator: p50 and p99 in ms.

| | Seed | `standard` | `crash` |
| --- | --- | --- | --- |
| **By digest** | 0 | 619, 722 | 881, 1,298 |
| | 1 | 625, 719 | 907, 1,366 |
| Only once announced | 0 | 659, 809 | 974, 1,346 |
| | 1 | 655, 809 | 989, 1,469 |

```sh
tidewater-lab measure standard crash --validators 31 --seeds 0..2 --seconds 20 --rate 10000 --fault-at-s 5
```

They were measured with the same change on top of `6b7748d`. The smaller vertices are not credited, but a usual one fits a
packet either way.

## Why digests
The bitmap costs 90 ms at the 99th percentile on every good day, which is an eighth of the wait. What it would buy is a bound on
`hoard` and `burden`, where an author's share of a proposal now does that job less well.

## Not tried
A way to have both: a bit for the slot, and eight bytes of a hash of the parcel's name, keyed by the acknowledging vertex. It
would not wait for the announcement, and the fullest vertex would be under 2 kB. But a parcel would then be ordered only if
someone announced it, and the tally would hash every acknowledgement.
