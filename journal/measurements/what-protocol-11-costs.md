# What protocol 11 costs

With 150 validators, **the median p99 of the cycle time rose by 17% with no faults. With 49 killed, the median p50 rose by 6%, and the runs show no clear change in p99.**

Protocol 10, `402024df`, was timed in turn with protocol 11 and its fixes up to `07daa931`, the earlier first, on the default chain with no preview. The runs were made on 9 January 2027.
The machine was a virtual AMD EPYC of 32 cores and 128 GiB that ran nothing else, though its host had other tenants. Each commit generated its workloads with its own lab.
There was no warm-up run, and these are all the runs. The validators keep most of the cores busy, so cycle times include waits for a core. A run needs about 70 GB of memory. Times are in ms.

```sh
cargo build --release -p tidewater-cli -p tidewater-lab
target/release/tidewater-lab generate NAME w --validators 150 --network internet --seconds 24 --seed S
timeout 100 target/release/tidewater-lab run w --out o
```

The load is 40,000 transactions a second, and the last 16 seconds are timed. `crash` kills 49 validators at 13.3 s, so its figures include the onset, and the 5 healthy seconds before it.

All 12 runs passed, with no violation, no unanswered line and no warning.

| Workload | Seed | Commit | Cycle p50 | p99 | Longest | Committed tx/s | CPU, µs/tx | Peak MB |
| --- | --- | --- | ---: | ---: | ---: | ---: | ---: | ---: |
| `standard` | 9301 | `402024df` | 793 | 952 | 1,032 | 39,893 | 3.791 | 503 |
| `standard` | 9301 | `07daa931` | 889 | 1,071 | 1,120 | 39,702 | 3.974 | 506 |
| `standard` | 9302 | `402024df` | 829 | 1,021 | 1,131 | 37,965 | 4.066 | 503 |
| `standard` | 9302 | `07daa931` | 904 | 1,241 | 1,423 | 38,093 | 4.176 | 506 |
| `standard` | 9303 | `402024df` | 783 | 933 | 964 | 39,395 | 3.878 | 502 |
| `standard` | 9303 | `07daa931` | 907 | 1,112 | 1,197 | 40,556 | 3.953 | 506 |
| `crash` | 9301 | `402024df` | 941 | 1,806 | 1,895 | 39,666 | 3.610 | 503 |
| `crash` | 9301 | `07daa931` | 996 | 1,640 | 1,737 | 39,715 | 3.893 | 506 |
| `crash` | 9302 | `402024df` | 923 | 1,518 | 1,759 | 37,564 | 3.851 | 503 |
| `crash` | 9302 | `07daa931` | 1,026 | 1,492 | 1,604 | 37,480 | 4.096 | 507 |
| `crash` | 9303 | `402024df` | 939 | 1,599 | 1,741 | 39,009 | 3.696 | 504 |
| `crash` | 9303 | `07daa931` | 998 | 1,507 | 1,877 | 40,510 | 3.871 | 507 |

These are the medians, with their ranges.

| Workload | Commit | Cycle p50 | p99 | CPU, µs/tx |
| --- | --- | ---: | ---: | ---: |
| `standard` | `402024df` | 793 (783–829) | 952 (933–1,021) | 3.878 (3.791–4.066) |
| `standard` | `07daa931` | 904 (889–907) | 1,112 (1,071–1,241) | 3.974 (3.953–4.176) |
| `crash` | `402024df` | 939 (923–941) | 1,599 (1,518–1,806) | 3.696 (3.610–3.851) |
| `crash` | `07daa931` | 998 (996–1,026) | 1,507 (1,492–1,640) | 3.893 (3.871–4.096) |

- Under `standard` the median p50 rose by 14%, and the median p99 by 17%. **Every p50 and p99 of protocol 11 there is above protocol 10's range.**
- **The worst run under `standard` was protocol 11's, with seed 9302.** Its p99 was 1,241, which is 22% above protocol 10's with that seed.
- Under `crash` the median p50 rose by 6%. **Every p50 of protocol 11 there is above protocol 10's range.**
- Under `crash` the p99 fell in every pair, and its median by 6%. The ranges overlap, and the fall is less than the runs of either commit differ.
- The longest stalls came under `crash` with seed 9302: 1,104 for protocol 10, and 911 for protocol 11.
- CPU for a transaction rose in every pair. The median rose by 2% under `standard`, which is inside protocol 10's range, and by 5% under `crash`, which is above it.
- Every run committed at least 93% of the offered rate in the timed seconds. Seed 9302 gave both commits their lowest rates. Peak memory rose by under 1%.
- During each commit's two runs of a seed, the cores waited for the host's for under 4 s.
- Protocol 10's two runs of seed 9301 came first, and took 83 s with their set-up. The others took 68 to 70 s for each two. The cause is not known.

These runs do not show which fix costs the time, or whether the cost remains when each validator has its own machine. Each times only a few hundred cycles, so a p99 rests on the slowest few.
They are shorter than the 36 seconds of [protocol 10's runs](protocol-10-on-one-machine.md), so compare figures within this page only.

The runs of `1da24b86`, below, found the median p99 up by 11% under `standard`. They predate the wait for half the validators, which `07daa931` has.
They used other seeds, and those two commits were not timed in turn, so the sets do not show what the later fixes alone cost. Protocol 10's own median p99 under `crash` was 1,375 there, and 1,599 here.

## Earlier runs, of `1da24b86`

With 150 validators, **the median p99 of the cycle time rose by 11% with no faults. With 49 killed, the runs show no clear change in p99.**

Protocol 10, `402024df`, was timed in turn with protocol 11 and its fixes up to `1da24b86`, the earlier first, on the default chain with no preview. The runs were made on 9 January 2027.
The machine was a virtual AMD EPYC of 32 cores and 128 GiB that ran nothing else, though its host had other tenants. Each commit generated its workloads with its own lab.
There was no warm-up run, and these are all the runs. The validators keep most of the cores busy, so cycle times include waits for a core. A run needs about 70 GB of memory. Times are in ms.

```sh
cargo build --release -p tidewater-cli -p tidewater-lab
target/release/tidewater-lab generate NAME w --validators 150 --network internet --seconds 24 --seed S
timeout 100 target/release/tidewater-lab run w --out o
```

The load is 40,000 transactions a second, and the last 16 seconds are timed. `crash` kills 49 validators at 13.3 s, so its figures include the onset, and the 5 healthy seconds before it.

All 12 runs passed, with no violation, no unanswered line and no warning.

| Workload | Seed | Commit | Cycle p50 | p99 | Longest | Committed tx/s | CPU, µs/tx | Peak MB |
| --- | --- | --- | ---: | ---: | ---: | ---: | ---: | ---: |
| `standard` | 9201 | `402024df` | 780 | 931 | 995 | 40,353 | 3.694 | 503 |
| `standard` | 9201 | `1da24b86` | 835 | 1,061 | 1,177 | 40,155 | 3.905 | 507 |
| `standard` | 9202 | `402024df` | 813 | 956 | 1,004 | 39,194 | 3.857 | 504 |
| `standard` | 9202 | `1da24b86` | 884 | 1,077 | 1,136 | 39,957 | 4.020 | 505 |
| `standard` | 9203 | `402024df` | 786 | 952 | 970 | 39,655 | 3.695 | 503 |
| `standard` | 9203 | `1da24b86` | 847 | 1,046 | 1,095 | 40,027 | 3.894 | 507 |
| `crash` | 9201 | `402024df` | 951 | 1,708 | 1,993 | 39,347 | 3.657 | 504 |
| `crash` | 9201 | `1da24b86` | 974 | 1,828 | 2,051 | 39,347 | 3.711 | 505 |
| `crash` | 9202 | `402024df` | 947 | 1,357 | 1,788 | 38,063 | 3.874 | 504 |
| `crash` | 9202 | `1da24b86` | 948 | 1,344 | 1,441 | 38,063 | 3.856 | 506 |
| `crash` | 9203 | `402024df` | 938 | 1,375 | 1,727 | 39,417 | 3.607 | 504 |
| `crash` | 9203 | `1da24b86` | 969 | 1,312 | 1,367 | 39,643 | 3.794 | 505 |

These are the medians, with their ranges.

| Workload | Commit | Cycle p50 | p99 | CPU, µs/tx |
| --- | --- | ---: | ---: | ---: |
| `standard` | `402024df` | 786 (780–813) | 952 (931–956) | 3.695 (3.694–3.857) |
| `standard` | `1da24b86` | 847 (835–884) | 1,061 (1,046–1,077) | 3.905 (3.894–4.020) |
| `crash` | `402024df` | 947 (938–951) | 1,375 (1,357–1,708) | 3.657 (3.607–3.874) |
| `crash` | `1da24b86` | 969 (948–974) | 1,344 (1,312–1,828) | 3.794 (3.711–3.856) |

- Under `standard` the median p50 rose by 8%, and the median p99 by 11%. **Every p50, p99 and longest wait of protocol 11 there is above protocol 10's range.**
- Under `crash` the p50 rose in every pair, and its median by 2%. The ranges overlap.
- Under `crash` the p99 rose in one pair and fell in two. Its median fell by 2%, which is far less than the runs differ.
- **The worst run was protocol 11's, under `crash` with seed 9201.** Its p99 was 1,828, and its longest stall 961. That seed was also protocol 10's worst, with 1,708 and 558.
- The median CPU for a transaction rose by 6% under `standard`, which is above protocol 10's range. It rose by 4% under `crash`, which is inside it.
- Every run committed at least 95% of the offered rate in the timed seconds. The lowest rate was the same for both commits. Peak memory rose by under 1%.
- During each commit's two runs of a seed, the cores waited for the host's for under 3 s.
- Protocol 10's two runs of seed 9201 came first, and took 83 s with their set-up. The others took about 69 s for each two. The cause is not known.

These runs do not show which fix costs the time, or whether the cost remains when each validator has its own machine. Each times only a few hundred cycles, so a p99 rests on the slowest few.
They are shorter than the 36 seconds of [protocol 10's runs](protocol-10-on-one-machine.md), so compare figures within this page only.

The earlier runs, below, found the median p99 up by 8% under `standard`, and by 7% under `crash`. The second rise did not recur.
They used other seeds, and `26fd45b1` was not timed in turn with `1da24b86`. So the two sets do not show what the later fixes alone cost.

## Earlier runs, of `26fd45b1`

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
