# A quicker simulator

## The problem
A sweep of 20,000 seeds at 4 to 31 validators took about 33 core-hours, so it was run once and not after each change. We wanted it
cheaper, with the same output for every seed and no check weakened. All figures are our own.

## Where the time went
By `perf`, at 34ef07c, over twelve seeds at 12 to 27 validators. **There was no large cost to take out.** Signatures were already remembered.

| | Share | What we did |
| --- | ---: | --- |
| The allocator | 11% | Most of it was one load in mimalloc, of a free block that had left the processor's cache. A thread cache now hands back the block that was freed last. |
| Hashing | 10% | [Digests are remembered](../../crates/types/src/verdicts.rs), by their whole input. A decoded vertex is hashed as it came, and not encoded again, which also spares a real validator. |
| Signing | 6% | Nothing. Each signature is made once, and its bytes reach the output. |
| The kernel, clearing pages | 5% | A sweep runs ten seeds in a process, and keeps its memory. |
| The queue of events | about 5% | A heap of 16-byte keys, in place of a tree of whole events. |
| The rest | over 60% | Hundreds of the validator's own functions, none above 2%. A build with a profile, for this processor, in one unit for each crate. |

## What it came to
CPU seconds, on a machine of 32 cores with a load of 70 to 120. Each row's builds ran at the same time, once, so differences under 15% mean little.
Overflow checks and assertions are on in all.

| `tidewater-lab ...` | 34ef07c | New code | | 34ef07c | New code, and the build |
| --- | ---: | ---: | --- | ---: | ---: |
| `sim --validators 7 --seeds 0..20` | 9.4 | 9.2 | | 9.7 | 6.4 |
| `sim --validators 16 --seeds 0..6` | 13.4 | 10.9 | | 13.5 | 8.9 |
| `sim --validators 31 --seeds 0..2` | 18.2 | 16.0 | | 19.2 | 13.9 |
| `measure standard --validators 100 --scaled --rate 200 --seconds 4` | 10.5 | 9.9 | | 11.0 | 8.7 |

So it is **1.3 to 1.5 times as quick**, and takes as much memory as before. The build takes 27 CPU-minutes the first time.

The output of `sim` was the same to the byte. In `measure` only `peak_mb` moved, from 6.3 to 4.0, and that was a fault of the old cache: it grew during
some validator's turn, and was charged to that validator. The caches now have a fixed size.

## Fewer large seeds
A seed's cost grows with about the square of the committee. With as many seeds at each size, the sizes from 24 to 31 take over half of a sweep. But most failures in
[earlier sweeps](../decisions/053-meeting-the-bounds.md) were at 16 or fewer. So `scripts/sweep.py` gives each size seeds in inverse proportion to it, which takes two fifths off the cost.
That is less testing at the large sizes, and not a gain in speed: 31 validators get about 290 seeds of 20,000, and not 714. `--evenly` gives the old spread.

## What we did not do
- **Sharing decoded vertices and parcels among validators.** That would save most of the heap at 150. But `bounded_memory` counts at the allocator, and
  is sound only while validators share nothing. It would have to trust their own figures again.
- **Compressing the simulated disks,** which are much of the rest. It would put a compressor into the store's crate, and slow every read.

## A wrong guess
We expected decoding and hashing to be half of a run, since every validator repeats them. They were under a fifth.

## CI side by side
`.ci/run` took 3,023 s on 32 cores, most of it in tests that wait. It now has three stages: compiling and linting, the lab's whole runs alone, and everything else in four lanes.
The Python tests and the attacks also run in several processes each.

**We first ran the lab's runs beside the rest, and three of the 43 failed.** They must keep up with a clock, and other work had brought the machine's load to 200 or more. Alone, at a load of 60 to 90, all passed. So they have a stage to themselves.

That first draft is the only one that we timed whole: 1,223 s, on a machine whose load was mostly over 110, with the dependencies of the tests already built, and without the Rust tests that follow the lab's.
In it the attacks took 645 s where they had taken 981, and the Python package 452 where it had taken 516. It has not been timed on a quiet machine.
