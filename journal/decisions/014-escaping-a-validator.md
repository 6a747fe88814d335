# Escaping a validator that sits on a batch

**State:** superseded by [076](076-quiet-validators.md)
**Area:** clients
**Decision:** A venue sends each batch to a near validator and to three near standbys.
**Cost:** Every retry is load, and liars that are the nearest validators defeat it.

**The problem.** A third of the validators may take a batch and never propose it, and venues are not told who. The
number that matters is p99, which in a minute of 60 venues is the worst dozen cycles. A venue sends only about 13
cycles after the faults begin, so it cannot learn its way out: the first cycle must already be protected.

**Three strategies,** all in `Escape`, since they differ by a few lines:
- *wait*: send to one, and to another after 1 s.
- *twice*: have two propose it.
- *evidence*: send at once to three standbys too, with holds of 200, 300 and 400 ms. A standby proposes the batch only
  if it has not seen it in the graph. The validator gathers the evidence, so the venue polls nobody.

```text
tidewater-lab generate censor W --validators 48 --accounts 100000 --rate 4000 --seconds 46
tidewater-lab run W --out OUT --escape wait|twice|evidence
```

One run each, the three side by side on 12 cores, with 15 censors. This was before the last change below.

| | Cycle p50 / p99 / max, ms | Sent by a validator, kB/s | Duplicate transactions ordered |
| --- | --- | --- | --- |
| wait | 539 / 1,922 / 3,690 | 218 | 0 |
| twice | 534 / 731 / 3,512 | 283 | 150,116 |
| evidence | 537 / 785 / 960 | 226 | 186 |

*evidence* is the default. *twice* had the better p99 here, by 54 ms, which I had not expected. But it orders every
transaction twice, and when both of its choices are bad (one time in ten, before the venue has learned) it falls back
to waiting. In this run those cases stayed just under 1%; its maximum shows what they cost.

**The choices around it.**
- *The parts of a large cycle share their standbys.* A cycle is as late as its latest part. With separate standbys, a
  cycle of 13 parts would have 13 chances to meet a run of bad ones.
- *A venue sticks to its validators,* in a random order of its own, and does not rotate. Rotating meets every liar.
- *Only lateness gives a censor away,* since it returns the receipt that a standby earned. So whoever held a parcel that
  came back 150 ms later than usual goes behind its neighbours for a minute. Being wrong costs nothing.
- *HTTP/2,* because three requests in four are abandoned, and in HTTP/1.1 each would cost a connection.

These four are reasoned, and were not measured apart.

## What I got wrong: every retry is load

I wrote the client for one bad validator, where sending again is free. When *all* are slow it is not.

1. An overdue parcel went to more and more validators with no hold. After a partition they all proposed their copies at
   once, and at full size the machine ran out of memory. Standbys now restart their holds after a stall, and lateness
   alone never forces a copy. Duplicates in two short partitions of 40 validators fell from 789,391 to 16,604.
2. A run of `single-signed` happened to get less CPU than it needed, and the clients sent each batch 60 times. Each
   "retry later" from a standby brought a replacement, and the validators spent their time checking the copies'
   signatures. Now a busy validator is replaced only if nobody else holds the parcel, nobody is sent what it already
   holds, and the API refuses before checking signatures once 16,384 are waiting. That only halved it.
3. The test that I wrote for that fix failed, with two requests more than I had counted. The gap between widenings
   grew only once a parcel was overdue, and "overdue" followed the usual wait. So the slower the chain, the longer each
   parcel went to a new validator every 250 ms. The gap now always doubles, and starts from the usual wait.

```text
tidewater-lab generate single-signed W --validators 10 --accounts 200000 --seconds 20
taskset -c 0-4 tidewater-lab run W --out OUT
```

| 40,000 offered a second | Committed a second | Cycle p99 | Times each batch was sent |
| --- | --- | --- | --- |
| At first (no `taskset`, on a very busy machine) | 14,012 | 53 s | 60 |
| After 2, on 5 cores | 10,804 | 37 s | 32 |
| After 2, on 15 cores, which is enough | 40,237 | 999 ms | 5 |
| After 3, on 5 cores of a very busy machine | 11,571 | 37 s | 14 |

The three starved runs had different amounts of CPU, so only their last column can be compared, and roughly. Every line
was answered in each. But 14 is still well above the 4 that the standbys need, and I have not shown that the committed
rate holds at twice the knee.

## At full size
Measured later, on the final code: `liars` for 45 s with seed 22, 150 validators on 19 machines of 8
cores, one run each.

| `--escape` | p50 / p99 / max ms | Sent by each validator, kB/s |
| --- | --- | --- |
| `wait` | 704 / 2,063 / 2,568 | 2,249 |
| `twice` | 703 / 2,085 / 2,318 | 3,313 |
| **`evidence`** | **673 / 1,426 / 1,874** | 2,175 |

Overload at that size is in [its own page](025-overload.md).

The standbys and their holds have [changed since](039-liars-next-door.md).
