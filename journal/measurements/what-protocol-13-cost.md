# What protocol 13 and the mends beside it cost

## The method
**Before** is `da0e6278`, and **after** is `0295cc8c`, 60 commits later. Each ran its own release build (`cargo build --release --locked`, 205 and 200 s), and so its own lab and liars. The machine was a virtual AMD EPYC of 32 cores and 128 GiB. It ran nothing else, but its host had other tenants. The commits took turns, three runs each, with no warm-up run. No run was discarded.

Each run played `standard` (private), `crash` and `liars` (both not private), one after another:

```sh
tidewater-lab generate NAME w --validators 64 --seconds 24 --network internet \
    --seed 1 --accounts 1000000 --rate 20000     # and --private, for standard
tidewater-lab run w --out o
```

Of the 24 s, 16 are timed. The 21 validators die or begin to lie a third of the way through those. The trace had 499 lines and the same hash in all 18 trials. The validators used the lab's fast signatures.

## The runs
`vcpu_wait_s` is how long the cores waited for the host, summed over all cores and all three workloads.

| Run | Commit | Wall, s | Host CPU, s | `vcpu_wait_s` |
| ---: | --- | ---: | ---: | ---: |
| 1 | Before | 89.8 | 721.7 | 1.34 |
| 2 | After | 88.4 | 702.2 | 1.34 |
| 3 | Before | 87.8 | 682.4 | 0.73 |
| 4 | After | 87.8 | 712.0 | 1.15 |
| 5 | Before | 89.5 | 747.3 | 2.34 |
| 6 | After | 87.7 | 726.6 | 1.16 |

| Workload | Run | Commit | p50, ms | p99, ms | Max, ms | Unanswered | `cpu_us_per_tx` | `peak_rss_mb` | Violations |
| --- | ---: | --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| `standard` | 1 | Before | 640.9 | 737.8 | 748.3 | 0 | 4.164 | 163.2 | 0 |
| `standard` | 3 | Before | 649.0 | 740.6 | 746.2 | 0 | 4.370 | 163.8 | 0 |
| `standard` | 5 | Before | 655.9 | 745.9 | 771.2 | 0 | 4.887 | 163.5 | 0 |
| `standard` | 2 | After | 653.5 | 746.5 | 758.6 | 0 | 4.713 | 163.8 | 0 |
| `standard` | 4 | After | 650.9 | 739.4 | 757.9 | 0 | 4.629 | 163.5 | 0 |
| `standard` | 6 | After | 654.4 | 749.0 | 760.5 | 0 | 4.821 | 163.5 | 0 |
| `crash` | 1 | Before | 890.3 | 1330.0 | 1466.4 | 0 | 4.079 | 164.0 | 0 |
| `crash` | 3 | Before | 891.7 | 1697.2 | 1813.5 | 0 | 4.214 | 163.5 | 0 |
| `crash` | 5 | Before | 889.6 | 1169.8 | 1290.9 | 0 | 4.567 | 165.9 | 0 |
| `crash` | 2 | After | 889.4 | 1183.5 | 1283.1 | 0 | 4.006 | 162.8 | 0 |
| `crash` | 4 | After | 883.7 | 1364.8 | 1493.6 | 0 | 4.049 | 163.3 | 0 |
| `crash` | 6 | After | 889.4 | 1669.0 | 1741.2 | 0 | 4.280 | 163.4 | 0 |
| `liars` | 1 | Before | 750.6 | 1217.1 | 1443.3 | 0 | 5.516 | 165.8 | 0 |
| `liars` | 3 | Before | 755.4 | 1003.8 | 1054.2 | 0 | 5.375 | 164.8 | 0 |
| `liars` | 5 | Before | 756.4 | 1092.5 | 1123.2 | 0 | 5.440 | 165.3 | 0 |
| `liars` | 2 | After | 736.5 | 1049.3 | 1138.9 | 0 | 5.614 | 168.6 | 0 |
| `liars` | 4 | After | 762.1 | 985.1 | 1092.9 | 0 | 6.072 | 172.1 | 0 |
| `liars` | 6 | After | 741.6 | 1130.2 | 1234.7 | 0 | 5.675 | 173.3 | 0 |

All 18 trials passed. In runs 1 to 5, `liars` warned that the `silent-anchor` liars told no lie. There was no other warning.

| Medians, before → after | p50, ms | p99, ms | Max, ms | `cpu_us_per_tx` | `peak_rss_mb` |
| --- | ---: | ---: | ---: | ---: | ---: |
| `standard` | 649.0 → 653.5 | 740.6 → 746.5 | 748.3 → 758.6 | 4.370 → 4.713 | 163.5 → 163.5 |
| `crash` | 890.3 → 889.4 | 1330.0 → 1364.8 | 1466.4 → 1493.6 | 4.214 → 4.049 | 164.0 → 163.3 |
| `liars` | 755.4 → 741.6 | 1092.5 → 1049.3 | 1123.2 → 1138.9 | 5.440 → 5.675 | 165.3 → 172.1 |

## What it shows
- **No clear cost in cycle time.** The medians of p50 differ by under 2%, and those of p99 by 4% at most. `standard`'s p99 is 0.8% higher, and 0.6 ms above the old code's range.
- **Among liars, memory is 6.8 MB (4.1%) higher and CPU 4.3% higher.** On both figures every new run is above every old one.
- **`standard`'s CPU is unresolved.** Its median is 7.8% higher, but inside the old code's range of 4.164 to 4.887.

## What it does not show
- **The cause.** All 60 commits were measured together, the lab's changes among them.
- **Whether the memory among liars keeps growing.** They lied for only about 11 s.
- **A small change in the tail.** Three runs of 16 s give a rough p99: `crash`'s varied from 1170 to 1697 ms on the old code.
- **`spoil`.** It was not run.
- **Full size.** This was one machine with 64 validators, which used 5 to 9 of its cores.
