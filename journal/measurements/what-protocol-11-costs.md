# What protocol 11 costs

With 150 validators, **the median p99 of the cycle time rose by 8% with no faults, and by 7% with 49 killed.**

Protocol 10, `402024df`, was timed in turn with protocol 11 and the fixes that came with it, `26fd45b1`, the earlier first, on the default chain with no preview. The machine was a virtual AMD EPYC of
32 cores and 128 GiB that ran nothing else, though its host had other tenants. Each commit generated its workloads with its own lab.
There was no warm-up run, and these are all the runs. The validators keep most of the cores busy, so cycle times include waits for a core. A run needs about 70 GB of memory. Times are in ms.

```sh
cargo build --release -p tidewater-cli -p tidewater-lab
target/release/tidewater-lab generate NAME w --validators 150 --network internet --seconds 24 --seed S
timeout 100 target/release/tidewater-lab run w --out o
```

The load is 40,000 transactions a second, and the last 16 seconds are timed. `crash` kills 49 validators at 13.3 s, so its figures include the onset, and the 5 healthy seconds before it.

Every run passed, with no violation and no unanswered line.

| Workload | Seed | Commit | Cycle p50 | p99 | Longest | Committed tx/s | CPU, µs/tx | Peak MB |
| --- | --- | --- | ---: | ---: | ---: | ---: | ---: | ---: |
| `standard` | 9101 | `402024df` | 786 | 951 | 976 | 39,692 | 3.730 | 503 |
| `standard` | 9101 | `26fd45b1` | 820 | 1,037 | 1,072 | 39,765 | 3.867 | 505 |
| `standard` | 9102 | `402024df` | 784 | 966 | 1,003 | 38,938 | 3.881 | 504 |
| `standard` | 9102 | `26fd45b1` | 807 | 1,044 | 1,115 | 39,319 | 3.903 | 504 |
| `standard` | 9103 | `402024df` | 792 | 993 | 1,025 | 40,749 | 3.641 | 503 |
| `standard` | 9103 | `26fd45b1` | 815 | 1,088 | 1,192 | 40,749 | 3.847 | 505 |
| `crash` | 9101 | `402024df` | 945 | 1,378 | 1,807 | 39,314 | 3.534 | 503 |
| `crash` | 9101 | `26fd45b1` | 952 | 1,543 | 1,706 | 39,614 | 3.672 | 506 |
| `crash` | 9102 | `402024df` | 950 | 1,330 | 1,663 | 38,892 | 3.609 | 502 |
| `crash` | 9102 | `26fd45b1` | 962 | 1,438 | 1,696 | 38,775 | 3.722 | 505 |
| `crash` | 9103 | `402024df` | 940 | 1,389 | 1,474 | 39,934 | 3.553 | 503 |
| `crash` | 9103 | `26fd45b1` | 965 | 1,475 | 1,703 | 39,843 | 3.659 | 507 |

- Under `standard` the median p50 rose from 786 to 815, and the median p99 from 966 to 1,044.
- Under `crash` the median p50 rose from 945 to 962, and the median p99 from 1,378 to 1,475. The longest waits are inside protocol 10's range.
- **On both workloads, every p50 and p99 of protocol 11 is above protocol 10's range.**
- CPU for a transaction rose in every pair. The median rose by 4% under `standard`, which is inside protocol 10's range, and by 3% under `crash`, which is above it.
- Both commits kept up with the load, and peak memory rose by under 1%.
- During each commit's two runs of a seed, the cores waited for the host's for under 2 s.

These runs do not show which fix costs the time, or whether the cost remains when each validator has its own machine. Each times only a few hundred cycles, so a p99 rests on the slowest few.
They are shorter than the 36 seconds of [protocol 10's runs](protocol-10-on-one-machine.md), so compare figures within this page only.
