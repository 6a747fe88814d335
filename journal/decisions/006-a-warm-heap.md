# A warm heap

**State:** in force
**Area:** memory
**Decision:** A validator touches its heap at the start, so that growth under attack does not wait for fresh pages.
**Cost:** `standard` went from 339 MB a validator to 430.

## The problem
In the first full-size run of `liars`, the top of the profile was not a lie at all: 3.7 cores went
to the kernel zeroing fresh pages, nearly all of it on ordering threads, and up to 10 cores in the
worst half second. Twins and parked vertices make every validator's heap grow at the same moment,
and in a virtual machine the first touch of a page is very slow. So the chain lost its CPU just when
it had more to do. The design's measurements had warned of this ("fresh memory is expensive there").

## The options
Our own figures, one run each, back to back, with nothing else on the machine.
```
tidewater-lab generate liars liars --seconds 26
tidewater-lab run liars --out out
```
| | Zeroing pages, cores | Idle cores | Cycle p50 / p99, ms | µs a transaction | Largest validator, MB |
| --- | --- | --- | --- | --- | --- |
| mimalloc as it comes | 3.45 | 3.6 | 3,840 / 8,218 | 5.41 | 604 |
| **1 MB for each validator touched at start, and nothing given back** | under 0.15 | 9.8 | 1,796 / 5,308 | 4.07 | 515 |

`liars` varies a great deal: an earlier run with the cold heap gave 1,325 / 5,174 ms. So the first
column is the evidence, and the cycle times only agree with it. They were far from their target
either way, for reasons that lie in the protocol. The two halves of the change were not measured
apart, and no other allocator was tried.

## The price
`standard` went from 339 MB a validator to 430, and a start has 150 MB more to touch. Memory stays
at its peak. We took that over a slower chain under attack. A heap that is much larger than what was touched [now gives memory back](../bugs/operations/the-heap-keeps-every-peak.md).
