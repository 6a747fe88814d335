# Protocol 10 on one machine

The default chain, with no preview, was timed in turn with earlier code, the earlier first, on the seeds 9101, 9102 and 9103. The machine was a virtual AMD EPYC of
32 cores and 128 GiB that ran nothing else, though its host had other tenants. Each commit was built with `cargo build --release`, and generated its workloads with its own lab.
There was no warm-up run, and these are all the runs. The 150 validators keep most of the cores busy, so cycle times include waits for a core. Times are in ms.

## Against the release

The release is `a7e4c72`, and protocol 10 is `cc7b2064`.

```sh
target/release/tidewater-lab generate NAME w --network internet --seconds 36 --seed S
timeout 150 target/release/tidewater-lab run w --out o
```

Every run passed, with no violation and no unanswered line.

| Workload | Seed | Commit | Cycle p50 | p99 | Longest | CPU, µs/tx | Peak MB |
| --- | --- | --- | ---: | ---: | ---: | ---: | ---: |
| `standard` | 9101 | `a7e4c72` | 828 | 1,553 | 1,614 | 3.477 | 501 |
| `standard` | 9101 | `cc7b2064` | 834 | 1,021 | 1,062 | 3.852 | 504 |
| `standard` | 9102 | `a7e4c72` | 848 | 1,090 | 1,203 | 3.499 | 500 |
| `standard` | 9102 | `cc7b2064` | 782 | 984 | 1,037 | 3.608 | 504 |
| `standard` | 9103 | `a7e4c72` | 804 | 1,082 | 1,166 | 3.633 | 500 |
| `standard` | 9103 | `cc7b2064` | 771 | 924 | 1,011 | 3.656 | 503 |
| `liars` | 9101 | `a7e4c72` | 2,450 | 4,920 | 5,045 | 4.645 | 559 |
| `liars` | 9101 | `cc7b2064` | 2,462 | 5,016 | 5,371 | 4.846 | 510 |
| `liars` | 9102 | `a7e4c72` | 3,362 | 7,305 | 10,130 | 4.809 | 560 |
| `liars` | 9102 | `cc7b2064` | 2,239 | 4,599 | 5,279 | 4.734 | 520 |
| `liars` | 9103 | `a7e4c72` | 2,457 | 4,527 | 5,070 | 4.592 | 515 |
| `liars` | 9103 | `cc7b2064` | 1,944 | 3,956 | 4,919 | 4.570 | 507 |

- Under `standard` the median p99 fell from 1,090 to 984, which is below the release's range. **CPU for a transaction rose in every pair,** by 4% in the median.
- **Under `liars` the p99 is 4 to 5 seconds.** Its median, 4,599, is inside the release's range, so these runs show no gain in it.
- The host was noisiest during the first pair. In the order of the seeds, the machine's cores waited for the host's for 18, 10 and 1 s under the release, and for 41, 2 and 1 s under protocol 10. That includes the runs below.

### The executor

Each seed's two runs were followed by these.

```sh
target/release/tidewater-lab generate NAME w --seconds 15 --seed S
timeout 60 target/release/tidewater-lab exec w --threads 8
```

A cell is the serial reference's `execute_ns + root_ns` over the parallel executor's. Every run reported `equal` as true.

| Workload | Commit | 9101 | 9102 | 9103 | Parallel `execute_ns` alone |
| --- | --- | --- | --- | --- | --- |
| `standard` | `a7e4c72` | 405.5 / 135.2 = 3.00 | 353.2 / 106.3 = 3.32 | 406.8 / 102.6 = 3.96 | 61.7, 52.8, 54.3 |
| `standard` | `cc7b2064` | 380.6 / 135.6 = 2.81 | 358.1 / 104.5 = 3.43 | 352.5 / 126.0 = 2.80 | 71.2, 54.4, 68.6 |
| `short-maker` | `a7e4c72` | 424.1 / 133.7 = 3.17 | 347.2 / 154.5 = 2.25 | 337.4 / 103.9 = 3.25 | 74.1, 90.0, 62.1 |
| `short-maker` | `cc7b2064` | 362.2 / 232.8 = **1.56** | 355.1 / 232.3 = **1.53** | 460.1 / 243.9 = **1.89** | 154.4, 163.9, 173.3 |
| `capped` | `a7e4c72` | 437.4 / 146.3 = 2.99 | 397.6 / 126.4 = 3.15 | 383.5 / 126.5 = 3.03 | 80.3, 72.6, 71.1 |
| `capped` | `cc7b2064` | 475.6 / 159.4 = 2.98 | 389.7 / 127.2 = 3.06 | 444.2 / 148.9 = 2.98 | 93.6, 77.0, 92.8 |
| `onward` | `cc7b2064` | 331.3 / 109.3 = 3.03 | 327.5 / 96.4 = 3.40 | 340.2 / 106.8 = 3.19 | 51.9, 48.6, 56.8 |

**On `short-maker` the median gain has halved,** from 3.17 to 1.56, and the loss is in execution rather than in the root. On `standard` it fell from 3.32 to 2.81, which is below the release's range,
and on `capped` from 3.03 to 2.98. Parallel execution alone is slower in all nine pairs. These runs do not show why.

## Against the baseline

A fresh machine of the same kind ran the baseline, `c597a70`, in turn with `b2e4a788`, which adds to `cc7b2064` only a mend for private chains. The baseline has no `internet`, so both ran on `world`, which loses no packets.

```sh
target/release/tidewater-lab generate standard w --network world --seconds 36 --seed S
timeout 150 target/release/tidewater-lab run w --out o
```

Every run passed, with no violation and no unanswered line. In each, the cores waited for the host's for under half a second.

| Seed | Commit | Cycle p50 | p99 | Longest | CPU, µs/tx | Peak MB |
| --- | --- | ---: | ---: | ---: | ---: | ---: |
| 9101 | `c597a70` | 814 | 1,040 | 1,112 | 4.443 | 429 |
| 9101 | `b2e4a788` | 775 | 1,142 | 1,243 | 3.719 | 504 |
| 9102 | `c597a70` | 799 | 1,046 | 1,267 | 4.401 | 430 |
| 9102 | `b2e4a788` | 766 | 955 | 1,040 | 3.681 | 503 |
| 9103 | `c597a70` | 771 | 989 | 1,055 | 4.488 | 429 |
| 9103 | `b2e4a788` | 761 | 950 | 1,007 | 3.839 | 504 |

The median p99 fell from 1,040 to 955, but **the worst p99 of the six is protocol 10's.** In the median, CPU for a transaction fell by 16%, and **peak memory rose by 17%.**

Every run on this page is from before `781a5008`, which assures each venue a part of the queue.
