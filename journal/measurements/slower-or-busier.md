# Slower code, or a busier machine?

At `75a5e16` [three runs at 150 validators](../reviews/runs-of-the-check.md#at-150-validators-at-75a5e16) waited longer than at `97d446f`, and two broke P3. Their seeds differed, and compilers ran beside them.
So we ran both on the same seeds. `845f7fb` has the programs of `75a5e16`.

**We found no slowdown.** The runs that had failed did not fail again, and `97d446f` also waited 7.5 s when the machine was busy. So P3 still breaks when 150 validators lack processors: that is [C5](../bugs/ordering/C5-waits-over-six-seconds.md).
These are all the runs, in their order. All had release programs, and a profiler that sampled 29 times a second.

## `-full -fast-signatures -seed 14001`

The machine was idle, but for a test on about one core during the first run. Three runs were interrupted after the mixed faults, to save time. Those have no verdict: the judge fails a record whose log is cut short. **The whole run passed.**

| | `845f7fb` | `97d446f` | `845f7fb`, [giving no memory back](../bugs/operations/the-heap-keeps-every-peak.md) | `845f7fb`, whole |
| --- | ---: | ---: | ---: | ---: |
| No faults: tx/s committed, of 41,300 | 38,036 | 38,019 | 38,122 | 37,832 |
| No faults: cores in use, of 32 | 27.4 | 26.2 | 26.8 | 26.3 |
| Of those, ordering and execution | 17.9, 6.5 | 18.0, 6.2 | 18.1, 6.4 | 18.4, 6.3 |
| 49 mixed faults: **longest wait**, s | 1.9 | 1.9 | 1.8 | 3.3 |
| All back, s | 54 | 50 | 65 | 72 |
| Largest validator, MB | 511 | 515 | 596 | 569 |
| Most page faults, thousands a second | 73 | 75 | 75 | 90 |
| The machine's memory in use, GiB | 71 | 69 | 72 | 75 |

Among 49 liars the whole run waited 3.5 s. Giving memory back had under 0.01% of the profile's samples, and no function of the ordering thread had grown by more than 0.2 cores in all, on the average of the three runs.
Everyone was back later in all three than at `97d446f`. One run of it cannot tell whether that is chance: [with another seed](../reviews/runs-of-the-check.md#at-150-validators-at-97d446f) it took 72 s.

## The lab's `pause`

| Seed | Commit | Cores taken by other work | Cycle p50, p99, longest, ms | Slowest back, s | CPU, µs a transaction | Peak MB |
| --- | --- | ---: | ---: | ---: | ---: | ---: |
| 7103, 60 s | `845f7fb` | 0 | 819, 2,417, 2,760 | 8.9 | 3.5 | 437 |
| 7103, 60 s | `97d446f` | 0 | 772, 2,470, 2,671 | 9.6 | 3.6 | 436 |
| 14004 | `97d446f` | About 8 | 907, 5,106, **7,515** | 9.5 | 2.9 | 460 |
| 14004 | `845f7fb` | About 5 | 753, 3,037, 3,403 | 6.9 | 3.1 | 441 |

The last two were meant for an idle machine, and are no fair pair. They show only that the older code can pass 6 s too.
On [the other machine](what-the-fixes-cost.md), three runs of seed 7103 at `845f7fb` were slower than three earlier ones at `ef2fae6`. Those two commits did not take turns there, and that gap is not explained.

## The simulator, which has no noise

```sh
tidewater-lab measure pause liars --validators 150 --rate 4000 --seconds 16 --fault-at-s 3 --seeds 0..2
tidewater-lab measure pause --validators 150 --rate 4000 --seconds 26 --fault-at-s 3 --pause-ms 15000 --ordering-slowdown 8 --seeds 0..2
```

In five of the six pairs both commits printed the same row: the same waits to the millisecond, and the same messages. Under `liars` with seed 1, the longest cycle went from 1,160 to 1,162 ms, and a validator sent 42.7 Mbit/s for 41.0.

## Why one machine is so touchy

- With no faults `-full` takes 26 or 27 of the 32 cores, and for the minute in which validators come back it takes all of them, with either code. So a few compilers probably explain the failed run, though that was not tried.
- This virtual machine hands free memory back to its host, and the next touch is slow. The same programs took 21 s to start in one run and 61 s in another, nearly all of it in the kernel.

`combined` with seed 15501, which had waited 5.8 s, was not run again. Nor were the later episodes of `-full` at `97d446f`.
