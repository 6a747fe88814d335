# What protocol 12 cost

With 150 validators and no faults, **the median p50 of the cycle time and the CPU for a transaction changed by under 1%. The median p99 rose by 5%, and one run of three had a p99 of 1.5 s.** A release builds in a third of the CPU time.

Protocol 11, `0f4186d4`, was timed in turn with protocol 12 and the changes that came with it, up to `aea7a17c`, the earlier first. The runs were made on 10 January 2027.
The machine was a virtual AMD EPYC of 32 cores and 128 GiB that ran nothing else, though its host had other tenants. Each commit generated its workloads with its own lab, and each seed gave both the same trace.
There was no warm-up run, and these are all the runs. The validators keep about 24 cores busy, so cycle times include waits for a core.

```sh
cargo fetch
time cargo build --release
target/release/tidewater-lab generate standard w --validators 150 --network internet --seconds 40 --seed S
timeout 105 target/release/tidewater-lab run w --out o
timeout 30 target/release/tidewater-lab exec w --threads 8
```

## The chain

There are 20 million accounts and 40,000 transactions a second, and the last 30 seconds are timed. Both commits used the lab's `fast_signatures`. Times are in ms.
The last column is how long the cores waited for the host's, in all, during that seed's three commands.

All 6 runs passed, with no violation, no unanswered line and no warning.

| Seed | Commit | Cycle p50 | p99 | Longest | Longest stall | Committed tx/s | CPU, µs/tx | Peak MB | `duplicate_share` | Wait for the host, s |
| --- | --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| 12001 | `0f4186d4` | 854 | 1,118 | 1,438 | 289 | 39,964 | 3.868 | 505 | 0.004 | 1.05 |
| 12001 | `aea7a17c` | 861 | 1,068 | 1,128 | 339 | 40,447 | 3.850 | 501 | 0.005 | 0.22 |
| 12002 | `0f4186d4` | 877 | 1,149 | 1,322 | 340 | 40,042 | 3.937 | 506 | 0.006 | 1.04 |
| 12002 | `aea7a17c` | 849 | 1,170 | 1,486 | 296 | 40,126 | 3.972 | 501 | 0.071 | 0.94 |
| 12003 | `0f4186d4` | 808 | 1,047 | 1,079 | 303 | 39,339 | 3.889 | 506 | 0.007 | 0.28 |
| 12003 | `aea7a17c` | 881 | 1,501 | 1,563 | 515 | 39,319 | 3.878 | 501 | 0.024 | 0.28 |

These are the medians, with their ranges.

| | `0f4186d4` | `aea7a17c` |
| --- | ---: | ---: |
| Cycle p50 | 854 (808–877) | 861 (849–881) |
| p99 | 1,118 (1,047–1,149) | 1,170 (1,068–1,501) |
| Longest | 1,322 (1,079–1,438) | 1,486 (1,128–1,563) |
| Committed tx/s | 39,964 (39,339–40,042) | 40,126 (39,319–40,447) |
| CPU, µs/tx | 3.889 (3.868–3.937) | 3.878 (3.850–3.972) |
| Peak MB | 506 (505–506) | 501 (501–501) |
| `duplicate_share` | 0.006 (0.004–0.007) | 0.024 (0.005–0.071) |

- The p99 rose in two pairs and fell in one. Protocol 12's median is above protocol 11's range, but the rise of 52 ms is half that range's width. Three runs neither show a cost nor rule one out.
- **The worst run was protocol 12's, with seed 12003.** Its p99 was 43% above protocol 11's with that seed, and it had the longest stall. The cores waited for the host no longer than in the other run of that pair. The cause is not known.
- **Two of protocol 12's runs carried more copies than any of protocol 11's:** 7.1% and 2.4%, against at most 0.7%. They were also its two slowest at p99. They were not traced.
- Peak memory fell by 1% in every pair.
- Protocol 11's run of seed 12001 came first, and its three commands took 68 s. The others took 53 to 55 s. The cause is not known.

## Six more runs

Two late changes could have caused those copies: [turns on the API's thread](../bugs/api/reads-wait-beside-hostile-venues.md), and pings behind uploads. So `f679def4`, which has neither, was timed in turn with `b4810eab`, which has both. The commands and the kind of machine were the same. All 12 runs passed.

| Seed | p99 without | p99 with | `duplicate_share` without | With | Wait for the host without, s | With |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| 12101 | 1,232 | 1,137 | 0.008 | 0.005 | 31.05 | 2.08 |
| 12102 | 1,123 | 1,142 | 0.012 | 0.013 | 0.91 | 0.40 |
| 12103 | 1,038 | 1,044 | 0.003 | 0.004 | 0.38 | 0.16 |
| 12104 | 1,341 | 1,126 | 0.006 | 0.021 | 0.21 | 0.28 |
| 12105 | 1,200 | 1,101 | 0.037 | 0.013 | 0.28 | 0.18 |
| 12106 | 1,072 | 1,078 | 0.004 | 0.009 | 0.19 | 0.20 |

The guess was wrong: slow runs and many copies occur without those changes too. With them the median p99 was 1,113 ms, which is level with protocol 11's above. Protocol 11 has only three runs, so it is still unknown whether its copies are as uneven.

## Execution

Each run executed the same trace, of 1.6 million transactions. Times are wall time in ns a transaction, with the state root. Every result equalled the serial one.

| Seed | Commit | Serial | 8 threads | Speed-up |
| --- | --- | ---: | ---: | ---: |
| 12001 | `0f4186d4` | 364 | 113 | 3.2 |
| 12001 | `aea7a17c` | 370 | 120 | 3.1 |
| 12002 | `0f4186d4` | 373 | 112 | 3.3 |
| 12002 | `aea7a17c` | 371 | 118 | 3.1 |
| 12003 | `0f4186d4` | 362 | 99 | 3.7 |
| 12003 | `aea7a17c` | 369 | 96 | 3.8 |
| Median and range | `0f4186d4` | 364 (362–373) | 112 (99–113) | 3.3 (3.2–3.7) |
| Median and range | `aea7a17c` | 370 (369–371) | 118 (96–120) | 3.1 (3.1–3.8) |

On 8 threads the median rose by 6%, to above protocol 11's range. Protocol 12 was slower in two pairs and quicker in one, and the runs of either commit differ by more than that rise.

## The build

Each commit was built once, from nothing, with Rust 1.95.0. Times are in seconds.

| Commit | User | System | CPU in all | Wall |
| --- | ---: | ---: | ---: | ---: |
| `0f4186d4` | 2,947 | 346 | 3,294 | 186 |
| `aea7a17c` | 1,038 | 79 | 1,117 | 140 |

CPU time fell by 66%, and wall time by 25%. The same command [now builds less](../decisions/265-a-quick-build.md): it leaves out `tidewater-next` and the Python extension, and has no LTO or debug information.
The earlier commit was built first, on the fresh machine, which may have added to its time.

## What this does not show

The commits differ in their compiler settings as well as their code, so these runs do not show what any one change costs. They have no faults or liars, and all validators share a machine.
Each times only about 600 cycles, so a p99 rests on the slowest few. They are longer than [protocol 11's runs](what-protocol-11-costs.md), so compare figures within this page only.
