# A venue has an allowance for bursts

**State:** in force
**Area:** ledger
**Decision:** Beyond its rate limit a venue may have 56 MiB of weight carried, from a bucket that refills in a minute, and only while the venue keeps within half of its limit. The client's window has the same.
**Cost:** A hostile venue that shapes its flood like a giant cycle costs the others what a giant cycle does, once after each quiet minute.

## The problem
Once [a chain was spread](330-early-batches-wait.md), `giant` still took 7.7 s at 31 simulated validators. A venue may have about 13 MB of weight under way, its recent past counts against that, and the client let 4 MiB out. The cycle weighs 30 MB.

## The options
`tidewater-lab measure giant pests --validators 31`. The first two rows are a prototype's figures, on protocol 11.

| Option | `pests`, p99 in ms | Verdict |
| --- | ---: | --- |
| Forget a venue's past | 760 | A steady flood gets 24 MB/s, and not 4. |
| A window of 64 MiB | 1,020 | The same, and worse. |
| A bucket of 64 MiB that refills at a fixed rate | Not run | At 1 MiB/s a flood gains a quarter, and an honest venue that sends more never has any. |
| A bucket that refills only while the venue is quiet | 827 to 948 | A flood gains nothing in the long run, but its first second is a burst. |
| **The same, of 56 MiB, and none for a backlog that it would not clear** | 783 to 796 | Chosen. |

The last two rows were taken on a commit whose `pests` was slower anyway. With `--tuning burst_windows=0` the same three seeds gave 778 to 799, and two fresh ones 735 and 784, against 754 and 776 with the allowance.
In some seeds that flood still gets part of the allowance once, and the validators' peak memory is then 39 MB, and not 24.

A carrier cannot see a flood's size, only its own backlog. It supposes that every carrier has as much, or 48 of them in a large committee. So the last rule stops a runaway sender, and not one that plans for it.
For that one the bound is the bucket: `a_flood_that_looks_like_a_burst_has_the_allowance_once_and_gains_nothing_by_resting`.

What the bucket has paid for does not count as the venue's past. Otherwise a cycle that emptied it would hold the same venue's next payment for 3 s.

## A wrong guess
The limiter's model let a second cycle of a million through at four validators. I took that for an artefact of the model, and left that size out of the test. It was a bug: the bucket forgave more of the venue's past than it had paid for. An independent test found it, and the test is strict again.
