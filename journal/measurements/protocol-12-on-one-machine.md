# Protocol 12 on one machine

Measured on 10 January 2027, on a virtual AMD EPYC of 32 cores and 128 GiB that ran nothing else. Its host had other tenants, and each comparison had a fresh machine.
All 150 validators share those cores, with 20 million accounts. Each commit ran its own lab:

```sh
cargo build --release --locked
target/release/tidewater-lab generate NAME w --network NETWORK --seconds 30 --seed SEED
timeout 170 target/release/tidewater-lab run w --out o
```

For each seed the old commit ran all its workloads, and then the new one did. There was no warm-up, and **no run is left out**. The times are `cycle_ms`.
"Cores waited" is how long the 32 cores together waited for their host, over all the workloads of one seed and commit.

## Against `0f4186d4`
Old is `0f4186d4` and new is `7f0c6161`, on `internet`. Every run ended with status 0, no violation and no line unanswered. The host was quiet.

| Median of three, old and new | p99, ms | CPU, µs a transaction | Duplicates |
| --- | --- | --- | --- |
| `standard` | 1,127 and 952 | 4.03 and 3.66 | 0.45% and 0 |
| `crash` | 1,635 and 1,319 | 3.80 and 3.41 | 4.8% and 1.2% |
| `liars` | 5,542 and 3,232 | 4.96 and 4.57 | 16.5% and 1.8% |
| `spoil` | 7,146 and 4,585 | 5.52 and 4.89 | 8.0% and 1.4% |

The new p50, p99 and CPU are lower in all twelve pairs. In `standard` and `crash` the ranges of p99 do not overlap.
In `liars` and `spoil` they do, and one pair of each differs by under 3%, so the size of those gains is uncertain. The slowest cycle got worse in two pairs of `crash` and one of `liars`.

| Workload | Seed | Commit | p50, ms | p99, ms | Max, ms | CPU, µs a transaction | Memory, MB | Duplicates | Sent, kB/s | Cores waited, s |
| --- | --- | --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| `standard` | 12200 | old | 855 | 1,159 | 1,230 | 4.03 | 506 | 1.6% | 1,458 | 3.0 |
| `standard` | 12200 | new | 775 | 952 | 1,101 | 3.82 | 501 | 0.2% | 1,507 | 0.8 |
| `standard` | 12201 | old | 838 | 1,052 | 1,108 | 3.71 | 505 | 0.4% | 1,530 | 0.8 |
| `standard` | 12201 | new | 804 | 981 | 1,051 | 3.59 | 501 | 0.0% | 1,523 | 0.9 |
| `standard` | 12202 | old | 850 | 1,127 | 1,228 | 4.05 | 506 | 0.3% | 1,476 | 1.0 |
| `standard` | 12202 | new | 762 | 914 | 951 | 3.66 | 502 | 0.0% | 1,512 | 1.0 |
| `crash` | 12200 | old | 1,014 | 1,653 | 1,846 | 3.80 | 505 | 4.8% | 1,789 | 3.0 |
| `crash` | 12200 | new | 956 | 1,580 | 1,912 | 3.51 | 501 | 1.3% | 1,763 | 0.8 |
| `crash` | 12201 | old | 984 | 1,635 | 1,787 | 3.50 | 505 | 2.9% | 1,793 | 0.8 |
| `crash` | 12201 | new | 960 | 1,319 | 1,813 | 3.36 | 503 | 0.6% | 1,799 | 0.9 |
| `crash` | 12202 | old | 1,007 | 1,599 | 1,879 | 3.93 | 505 | 12.4% | 1,809 | 1.0 |
| `crash` | 12202 | new | 973 | 1,293 | 1,610 | 3.41 | 501 | 1.2% | 1,748 | 1.0 |
| `liars` | 12200 | old | 2,906 | 5,542 | 6,844 | 4.96 | 514 | 15.6% | 5,448 | 3.0 |
| `liars` | 12200 | new | 1,337 | 3,019 | 3,806 | 4.57 | 503 | 1.5% | 4,934 | 0.8 |
| `liars` | 12201 | old | 3,449 | 6,340 | 7,546 | 5.22 | 531 | 16.5% | 6,746 | 0.8 |
| `liars` | 12201 | new | 2,177 | 4,310 | 5,294 | 4.58 | 504 | 3.5% | 5,165 | 0.9 |
| `liars` | 12202 | old | 2,044 | 3,318 | 3,656 | 4.84 | 507 | 19.7% | 5,857 | 1.0 |
| `liars` | 12202 | new | 1,580 | 3,232 | 3,952 | 4.50 | 502 | 1.8% | 4,968 | 1.0 |
| `spoil` | 12200 | old | 2,984 | 4,668 | 7,088 | 5.52 | 506 | 8.7% | 4,271 | 3.0 |
| `spoil` | 12200 | new | 2,690 | 4,585 | 5,542 | 4.91 | 502 | 1.4% | 4,184 | 0.8 |
| `spoil` | 12201 | old | 3,586 | 7,324 | 7,659 | 5.49 | 507 | 8.0% | 5,025 | 0.8 |
| `spoil` | 12201 | new | 2,699 | 4,756 | 5,998 | 4.89 | 502 | 1.0% | 4,370 | 0.9 |
| `spoil` | 12202 | old | 3,976 | 7,146 | 9,079 | 5.86 | 505 | 6.5% | 5,107 | 1.0 |
| `spoil` | 12202 | new | 2,628 | 4,379 | 4,910 | 4.77 | 502 | 1.9% | 4,317 | 1.0 |

## Against the baseline
Old is `c597a709` and new is `7f0c6161`, on `world`, the only network of the old lab. Every run ended with status 0, no violation and no line unanswered.

| Median of three, old and new | p50, ms | p99, ms | CPU, µs a transaction | Memory, MB | Sent, kB/s |
| --- | --- | --- | --- | --- | --- |
| `standard` | 851 and 790 | 1,126 and 987 | 4.49 and 3.74 | 429 and 501 | 1,116 and 1,462 |
| `crash` | 956 and 942 | 1,652 and 1,373 | 3.84 and 3.82 | 429 and 501 | 929 and 1,730 |
| `liars` | 1,654 and 1,975 | 3,227 and 3,726 | 4.76 and 4.59 | 453 and 502 | 3,315 and 4,700 |

In `standard` the ranges of p99 and of CPU do not overlap. In `crash` the new p99 is lower in every pair, but the ranges overlap.
**`liars` is no better than at the baseline:** its p50 is higher in all three pairs, and its p99 in two. Each commit's liars aim at its own protocol, so the attacks differ.
**The new commit takes more memory and sends more in every run.**

The host was busy in the baseline's first seed, which flatters the new commit there. By `/proc/stat` it took 35 s from `standard`, 21 s from `crash` and 1 s from `liars`.

| Workload | Seed | Commit | p50, ms | p99, ms | Max, ms | CPU, µs a transaction | Memory, MB | Duplicates | Sent, kB/s | Cores waited, s |
| --- | --- | --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| `standard` | 12300 | old | 877 | 1,126 | 1,220 | 4.54 | 430 | Not reported | 1,116 | 56.6 |
| `standard` | 12300 | new | 790 | 995 | 1,032 | 3.73 | 504 | 0.0% | 1,462 | 1.3 |
| `standard` | 12301 | old | 808 | 1,148 | 1,260 | 4.40 | 429 | Not reported | 1,168 | 0.6 |
| `standard` | 12301 | new | 777 | 943 | 986 | 3.74 | 501 | 0.0% | 1,447 | 1.0 |
| `standard` | 12302 | old | 851 | 1,074 | 1,128 | 4.49 | 429 | Not reported | 1,114 | 1.2 |
| `standard` | 12302 | new | 807 | 987 | 1,021 | 3.83 | 500 | 0.0% | 1,475 | 2.9 |
| `crash` | 12300 | old | 1,000 | 1,795 | 1,945 | 4.06 | 430 | Not reported | 952 | 56.6 |
| `crash` | 12300 | new | 942 | 1,436 | 1,643 | 3.82 | 502 | 0.0% | 1,709 | 1.3 |
| `crash` | 12301 | old | 948 | 1,396 | 1,614 | 3.58 | 428 | Not reported | 917 | 0.6 |
| `crash` | 12301 | new | 929 | 1,373 | 1,500 | 3.57 | 501 | 0.1% | 1,730 | 1.0 |
| `crash` | 12302 | old | 956 | 1,652 | 1,830 | 3.84 | 429 | Not reported | 929 | 1.2 |
| `crash` | 12302 | new | 955 | 1,366 | 1,453 | 3.90 | 501 | 0.0% | 1,750 | 2.9 |
| `liars` | 12300 | old | 1,710 | 3,198 | 3,607 | 4.76 | 462 | Not reported | 3,340 | 56.6 |
| `liars` | 12300 | new | 1,761 | 3,466 | 3,552 | 4.50 | 502 | 2.6% | 4,699 | 1.3 |
| `liars` | 12301 | old | 1,654 | 4,536 | 4,686 | 4.78 | 453 | Not reported | 3,315 | 0.6 |
| `liars` | 12301 | new | 2,111 | 3,726 | 3,850 | 4.79 | 505 | 2.1% | 4,911 | 1.0 |
| `liars` | 12302 | old | 1,354 | 3,227 | 3,441 | 4.76 | 430 | Not reported | 2,965 | 1.2 |
| `liars` | 12302 | new | 1,975 | 4,595 | 4,946 | 4.59 | 502 | 1.3% | 4,700 | 2.9 |

## Fewer packets
This isolates [decision 520](../decisions/520-fewer-packets.md): old is `9715efdc` and new is `cadeb352`, on `internet`, with `--seconds 24`.
`standard` ran under `taskset -c 0-23`, to make cores short. `spoil` had all 32, and `--without-leader`. Every run ended with status 0, no violation and no line unanswered.

| Workload | Seed | Commit | p50, ms | p99, ms | Max, ms | CPU, µs a transaction | Memory, MB | Duplicates | Sent, kB/s | Cores waited, s |
| --- | --- | --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| `standard` | 12100 | old | 8,641 | 22,936 | 29,680 | 3.91 | 502 | 0.6% | 2,949 | 720.4 |
| `standard` | 12100 | new | 2,919 | 5,138 | 5,802 | 4.06 | 502 | 5.4% | 2,695 | 120.4 |
| `standard` | 12101 | old | 6,229 | 15,489 | 18,533 | 5.18 | 503 | 4.1% | 3,416 | 185.4 |
| `standard` | 12101 | new | 1,006 | 1,401 | 1,504 | 3.52 | 502 | 0.9% | 1,417 | 99.0 |
| `standard` | 12102 | old | 917 | 1,188 | 1,355 | 3.22 | 502 | 0.2% | 1,485 | 1.3 |
| `standard` | 12102 | new | 876 | 1,168 | 1,242 | 3.25 | 503 | 0.0% | 1,489 | 0.4 |
| `spoil` | 12100 | old | 3,954 | 7,495 | 8,622 | 5.38 | 503 | 3.6% | 4,316 | 720.4 |
| `spoil` | 12100 | new | 4,338 | 11,768 | 13,019 | 6.57 | 501 | 0.4% | 3,493 | 120.4 |
| `spoil` | 12101 | old | 3,738 | 7,484 | 8,258 | 5.30 | 502 | 1.5% | 5,292 | 185.4 |
| `spoil` | 12101 | new | 3,758 | 7,342 | 7,696 | 5.30 | 501 | 1.8% | 3,590 | 99.0 |
| `spoil` | 12102 | old | 3,013 | 4,812 | 4,949 | 4.98 | 499 | 1.0% | 4,955 | 1.3 |
| `spoil` | 12102 | new | 3,166 | 5,638 | 5,892 | 4.86 | 500 | 1.9% | 4,170 | 0.4 |

**The host spoiled the first two seeds,** and took more from the old commit in both. So the large gaps in `standard` are no evidence of a gain. With a quiet host, neither commit slid on 24 cores.
In `spoil` the new commit sent 16 to 32% less. Its p99 was 57% higher, 2% lower and 17% higher, although its cores waited less.

## What this does not show
- **A real network.** Its delays are emulated, and validators compete for cores. For separate machines see [the other page](protocol-12-on-many-machines.md).
- **Which change gave which gain,** but for the comparison of decision 520. The lab changed between the commits too, and nobody checked that a seed gives both the same workload.
- **Rare events.** There are three runs of half a minute for each figure, and the old commit always ran first.
- **A shortage of cores, or a burst, on `7f0c6161`.** It ran neither on 24 cores nor with `auction`.
- **Later commits.** `5112571f`, which changes how a standby knows a batch's first parcel, came after `7f0c6161`.
