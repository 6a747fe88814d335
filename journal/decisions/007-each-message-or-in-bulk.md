# Each message as it comes, or in bulk

**State:** in force
**Area:** links
**Decision:** A validator drains its sockets at an interval that follows its load.
**Cost:** A message waits a few milliseconds for company at each hop.

## The problem
At 150 validators each one sends and receives about 1,400 writes a second, 210,000 on the machine.
The design's measurements put a bare mesh at 21 cores when every message wakes a task and is
verified alone, and at 8 when sockets are drained every 15 ms. But whatever a message waits is paid
on each hop of a commit, so the question was how little waiting buys most of that saving.

## What was built
One thread runs the sockets, TLS and the validator, with no async runtime between them. After a
turn that found messages it sleeps, deaf to its sockets, for an interval that follows the load:
nothing below 500 messages a second, and otherwise 2 ms plus eight times how late its sleeps have
been ending, up to `max_bulk_ms`. A finished fsync, an executed height and a timer all cut the
sleep short. With `max_bulk_ms = 0` it takes each message as it comes, so both sides of this
trade-off are still in the code.

## The figures
All are our own: single runs, with nothing else on the 32 cores.
```
tidewater-lab generate standard std --seconds 22
tidewater-lab run std --out out [--node-set max_bulk_ms=0]
```
Cores and wake-ups are from each thread's `schedstat` over 8 s. For the last row the 2 ms
(`DENSE_WAIT`) was changed to 10, and the limit to 12.

| Interval | Cycle p50 / p99, ms | µs a transaction | Ordering threads, cores | Waiting for a CPU, cores | Steps, wake-ups a second |
| --- | --- | --- | --- | --- | --- |
| Each message | 630 / 806 | 4.01 | 20.0 | 41.0 | 720, 579 |
| **Follows the load: 4.6 ms** | 630 / 800 | 3.22 | 15.1 | 9.8 | 172, 277 |
| 11 ms | 651 / 779 | 2.76 | 12.6 | 3.6 | 102, 176 |

With no transactions at all, the ordering threads took 21.3 cores for each message, 14.8 at 3.3 ms,
12.9 at 7.9 ms and 11.9 at 14.8 ms. So nearly all of their cost is the graph, not the load.

## The choice
The interval that follows the load. On a shared machine its first few milliseconds are free: what a
message waits for company, it would have waited for a CPU. At 11 ms the median starts to pay. The
p99s rest on about 300 lines each and differ by less than their noise.

## Wrong guesses
- We expected the transport to be the main cost. In a `perf` profile of `standard`, of 20.3 cores,
  signatures took 5.4, the kernel 3.6, TLS 0.8 and the node's own code 0.7. Messages reach a
  validator spread over the whole round, so a step finds about eight vertices, and checking so few
  together costs nearly as much each as checking one. That is why the saving is a quarter, where the
  bare mesh's was more than half. The cure is to check later, not to read later.
- "Each message" is less extreme than it sounds: 720 steps took 2,700 messages, since a header
  signature rides with each vertex and more arrive during a step.

## Smaller things, on the idle network
- `send` in place of `writev` for a lone record: 16.2 cores before and 14.8 after. The first run was
  being profiled, so the true gain is less; the profile had 0.2 cores in the file layer. Kept.
- Reno in place of the machine's BBR: 14.3 cores against 14.8, within the noise. Not kept, since
  congestion control is the operator's choice.
- We did not take the record layer out of rustls. All of TLS is 0.8 cores.
