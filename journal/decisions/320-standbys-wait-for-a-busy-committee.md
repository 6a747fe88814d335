# Standbys wait for a busy committee

**State:** in force
**Area:** mempool
**Decision:** The standbys' clock runs up to eight times slower while two fifths of the peers' vertices arrive late after their stamps. The rests after a needless copy are deleted.
**Cost:** While the committee is short of CPU, a batch that a liar sits on waits longer for its standby. With spare CPU it waits as before.

## The problem
With 150 validators on one machine, a healthy chain slid from 1 s to 7 s when CPU was a little short, and standbys copied 50 to 80% of what committed.
[The rests](../bugs/mempool/H13-overload-collapses.md) began only at 4 MiB under way, and every lower threshold helped liars.

The simulator shows it every time. Its processors are 60 times slower here, and the load is within the chain's capacity:

```sh
tidewater-lab measure standard --validators 31 --ordering-slowdown 60 --seconds 24   # and --standbys 0
```

| Slowdown, runs of 30 s | With standbys: p50 / p99, ms | Copies for each commit | With none |
| ---: | ---: | ---: | ---: |
| 30 | 773 / 981 | 0.04 | |
| 40 | 918 / 1,179 | 0.12 | 896 / 1,147 |
| 50 | 1,238 / 1,835 | 0.25 | |
| 60 | **7,708 / 15,958** | 1.83 | 1,432 / 2,066 |
| 80 | 10,057 / 22,552 | 1.49 | 2,999 / 4,938 |

So copies are the whole of this collapse, and a run with no standbys is the floor.

## The options
`set-aside/cheaper-copies.patch` applies to `cac8b751`, and has each behind the variable `TRY`. These are the command above, with seed 0.

| Option | `TRY` | p50 / p99, ms | Ordered and dropped, for each commit |
| --- | --- | ---: | ---: |
| As it was | | 6,958 / 15,484 | 1.59 |
| A carrier names by its digest any batch that it has seen in a parcel | `names` | 4,918 / 10,879 | 1.35 |
| A standby names every batch, and those who lack it ask | `allnames` | 3,161 / 11,184 | 0.73 |
| Tickets: every copy is charged to its venue, and none to its carrier | `tickets` | 2,420 / 4,747 | 0.90 |
| **The clock slows by one for each 25 ms of lag** | `lag=25,norest` | **1,458 / 2,401** | 0.03 |
| The same for each 50 ms | `lag=50,norest` | 1,554 / 2,625 | 0.07 |
| For each 25 ms, and the slowness fades by an eighth in a round | `lag=25,norest,keep=7` | 1,470 / 2,212 | 0.01 |
| For each 25 ms, with names too | `lag=25,norest,names` | 1,490 / 2,329 | 0.05 |

**Names** were tried at their best: the simulator charges nothing for putting the parcel together again, or for logging it. A named copy still costs a message, a signature,
a slot and an acknowledgement in every vertex, and a standby that has seen nothing must send the bytes. If it names those too, every censored batch waits a round trip more.
Names also bring attacks to defend. A digest leaves out signatures, so a liar's other cosignature would make an honest carrier's parcel seem forged. And a parcel that points at another must outlive it in the log.

**Tickets** were tried at their best too: every carrier is taken to have one, so nothing is signed, sent or checked. They help because the rate limiter then holds standbys back, but only once a venue has megabytes under way.
They could not replace the budget for waste either. Programs post batches with no ticket today, so a hostile venue would simply give none.

Both make a copy cheaper, and leave the loop that makes them. The slower clock makes almost none, and changes no message, block or file.

### With spare CPU
These are p99, of `measure NAME --seconds 10 --rate 20000 --fault-at-s 2` at 31 validators. Under `censor` the slowest cycles are the censored ones.

| | `standard` | `crash` | `censor` | `withhold` | `smother` | `pests` |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| As it was | 726 | 1,057 | 940 | 2,011 | 2,367 | 737 |
| `allnames` | 722 | 1,112 | **1,092** | 2,076 | 2,004 | 743 |
| `tickets` | 726 | 1,057 | 940 | 2,011 | 2,367 | 735 |
| The slower clock | 726 | 1,057 | 940 | 2,011 | 2,367 | 737 |

With processors 40 times slower, `censor` took 1,101 before and 1,109 after, and `smother` 2,379 and **2,773**. That is the cost. Each is one seed, and the rivals were not run on `auction`.

## Why lag, and not the time of a round
Liars can make rounds slow for nothing, by abstaining or as leaders, and that is when standbys are needed. A vertex is stamped after all that waiting. From its stamp to its
arrival it passes only its author's sync, the link, and two processors' queues. Its shortest such time in the last minute gives the distance and the clocks' offset, and the rest is lag.

- Each validator takes the lag that `f + n/15 + 1` peers reach. So liars cannot raise it, even with a few sick validators. They must use up real CPU, within their budgets.
- Vertices pass parcels that wait to be checked, so the time for which steps have left some unchecked counts as lag too.
- A validator's own lateness would be simpler. But a quick standby would then copy for a committee whose quorum is slow.
- The fading slowness was a little quicker, and was not kept: one spike a second would keep every hold long.
