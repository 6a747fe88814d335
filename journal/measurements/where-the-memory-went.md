# Where the memory went

## The problem
Under `liars` at full size the largest validator reached 480 to 604 MB, and after a partition some
passed 800. We suspected the transport: send queues, link buffers that never shrink, the allocator.

## What a profile showed
We wrapped the allocator, for one run, to keep a backtrace for every 128 KB allocated, and looked at
the peak in four honest validators. The figures are our own, from a busy machine.
```
tidewater-lab generate liars liars --validators 80 --accounts 200000 --seconds 28
tidewater-lab run liars --out out
```
| Live at the peak | MB |
| --- | --- |
| Parsed batches of vertices | 46 to 51 |
| Received messages, which are those vertices' bytes | 8 to 10 |
| Results | 2 to 3 |
| Any other place in the transport | under 1 |

The guess was wrong. A parsed batch takes about six times its bytes. The graph kept that form for
all its 56 rounds, so memory grew whenever rounds slowed. Worse, the bounds on parked vertices (4 MB
a peer) and on fetched heights (48 MB) counted bytes and held the parsed form.

## The change
A batch stays parsed only while it is about to be used: in the last few rounds of the graph, and in
a peer's first 128 KB of parked vertices. Fetched heights wait as bytes. Whatever is needed after
all is parsed again.

In the same workload the largest honest validator went from 330 MB to 118, of which 80 is the
[warm heap](../decisions/006-a-warm-heap.md). Cycle p99 was 2,916 ms before and 2,934 after. These are single runs,
the first carried the profiler, and other fixes landed between them. The 330 MB validator was not
one of the four that we looked at, which were near 135, so it is only an inference that parking or
catch-up made it so large.
The warm heap was sized before this change, and can probably be smaller.
