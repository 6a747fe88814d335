# One rate limiter

**State:** in force
**Area:** mempool
**Decision:** One congestion window limits the weight that each venue has between being seen in a parcel and being certified.
**Cost:** Small venues wait longer in an overload, and both targets were missed.

## The problem
[The pace for each venue](058-a-pace-for-each-venue.md) had grown to five mechanisms: a token bucket, a random wait when it was
empty, a slow start, a gap between light parcels, and a least charge for a parcel. A sixth, `congested_bytes`, stopped all
carrying while 4 MiB waited to be executed. An independent check found that they delayed honest venues on a chain with room:

- A batch was held for seconds with no liar about, because each parcel of another carrier began its wait again.
- The first cycle after a quiet spell took 3.5 s at 400,000 tx/s.
- From about 300,000 tx/s, the largest cycle paused everyone.

They all measured a venue against the clock, and none asked whether the chain was keeping up.

## The choice
A congestion window: a limit on the weight that a venue has between being seen in a parcel and being certified.
[The protocol](../../docs/design/protocol.md) has the rule and its bound. It has no timer and no debt, so nothing can hold
a batch once there is room. Weight counts until it has been executed, so the same rule replaces `congested_bytes`, and stops
the largest venues first.

| | Before | Now |
| --- | ---: | ---: |
| Mechanisms | 6 | 3: the window, a carrier's part of it, and the least charge |
| Tuning numbers | 13 | 5 |

The 13 were the rate, the light parcels' gap, `congested_bytes`, and ten named constants of the limiter. The 5 are the window,
its memory, the cap on a venue's own past, the spread of a cycle, and the least charge. Unnamed factors, such as halves, are in
neither count. The API's quotas are unchanged: they limit requests and not carrying, and no measurement blamed them.

## The options
Our own figures, from the model of 150 carriers in `rate_limiter/tests.rs`, with a memory of 16 heights. One venue floods
them all beside 2 MB/s of honest weight. Only the first and the last were committed; the others lived for minutes.

| | Steady MB/s | First second, MB | The same, if parcels take 500 ms to be seen |
| --- | ---: | ---: | ---: |
| A plain window (d920bee). It treats a flood as it does a venue that is alone, whose figures these are. | 18 | 18 | 18 |
| The venue's own recent past counts too. Each carrier takes `4/n` of the room every two rounds. | 6 | 41 | 108 |
| A carrier with a backlog takes only `1/n` | 5 | 12 | 64 |
| **Its part is of what is under way, with no rounds** (6fd4d5c) | 5 | 12 | 19 |

- **A plain window gives a flood nine times the main job.** That is what "never delay when there is room" asks for, taken
  literally. But what the rest pay grows with it, so beside other venues a steady flood gets less. One that is alone keeps it all.
- **We guessed that two rounds were enough for others' parcels to be seen.** A flood makes them slower, and then every
  carrier takes its part again. Counting its own weight until that is certified needs no guess.
- **Room measured by delay** was not built. The signal comes half a second after the harm, and liars control it.
- **A memory of 16 heights was too short.** With `measure standard --validators 31 --scaled --rate 200000 --seconds 16 --seeds 0..3`,
  which stands for a million a second, p99 was 1,722, 1,571 and 2,073 ms. With 24 it was 1,543, 1,542 and 1,818, and with no
  limit 1,502, 1,544 and 1,452. The price is a longer wait in overload: the small venues' median below was 3.3 s with 16.

## The result
Our own figures, one run each, as cycle p50 / p99 / longest in ms. "Before" is 3631f6a less the two changes that came just
before it, to routing and to bounded history, so small differences are not the limiter's. "Now" has the memory of 24.

| `tidewater-lab measure` | Before | Now |
| --- | --- | --- |
| `standard --validators 150 --seconds 14` | | 648 / 748 / 765 |
| `pests`, the same | | 644 / 755 / 780 |
| `standard --validators 31 --scaled --rate 80000 --seconds 12` | 671 / 1,297 / 1,580 | 670 / 1,026 / 1,034 |
| The same at `--rate 200000` | 744 / 1,891 / 2,007 | 729 / 1,472 / 1,697 |

| `standard --validators 7 --execution-slowdown 10 --seconds 16`: the knee is 182,000 | Before | Now |
| --- | --- | --- |
| Committed, when 360,000 are offered | 171,124 | 180,762 |
| Small venues | 6,102 / 13,236 | 4,608 / 5,369 |
| Committed, when 720,000 are offered | 174,796 | 188,418 |
| Small venues | 10,957 / 20,200 | 7,703 / 17,268 |

At four times the knee, two thirds of the thirty smallest venues themselves offer more than an equal share.

On real processes, on a machine that others kept busy, with `journal/measurements/scripts/measure_limiter.sh`. "Before" is 56ff682.

| | Before | Now |
| --- | --- | --- |
| `bell`: the longest cycle, and the longest of the last 15 s | 3,415 and 1,262 | **1,041** and 1,013 |
| `pests 4 --tls`: p99 of `standard`, and of `pests` | 549 and 596 | 541 and 611 |
| The largest validator under those pests, MB | 157 | **201** |

A window of 6, 4 and 3 MiB gave `bell` a longest cycle of 1,762, 2,132 and 2,079, which is why it is 8.

| `overload --patience-s 15`: seven validators on one processor, offered | 200,000 | 400,000 | 800,000 | 1,200,000 |
| --- | ---: | ---: | ---: | ---: |
| Committed | 196,688 | 222,581 | **125,573** | **158,629** |
| Small venues' p50 / p99, ms | 916 / 1,893 | 3,293 / 5,221 | 14,151 / 31,598 | 12,764 / 25,602 |
| All venues' | 928 / 1,973 | 3,786 / 16,580 | 22,274 / 92,745 | 20,602 / 106,613 |
| `duplicate_share` | 0.06 | 0.80 | 0.24 | 0.21 |

Every line was answered. [The earlier limiter](025-overload.md#short-of-cpu) gave 185,832 at 400,000, and no report at 800,000.

## `pests` on real machines
Our own figures, from one run each of `standard` and `pests` at f40243a with seed 101: 150 validators of 2 cores, and 8 machines of
4 cores for the venues and the pests, with `--tls`, real delays and 0.1% loss. **Both targets were missed.** Cycle p99 was 1.49 times
that before the pests, and 10 of 160 newcomers with a key got no height in 3 s. Neither miss has been mended.

**Our first guess was that honest venues were refused,** since the report counted 104 `retry_later` and 4 batches that expired. All are
in the record of the one machine that played the hostile venue, and five of that venue's lines were held back to the end. The other seven
machines counted none. The lab added the hostile venue's counts to the others', and now keeps them apart. In a run of four validators
since, all 29 `retry_later` were the hostile venue's.

**Honest cycles were slower all the same, and mostly before they were ordered.** This is how much longer each line took than the same line
in `standard`, once the pests had begun. Before that, each machine's median was between -30 and 16 ms.

| Transactions in the cycle | Lines | Median, ms | 90th percentile |
| --- | ---: | ---: | ---: |
| Under 700 | 189 | 93 | 213 |
| 700 to 1,500 | 121 | 104 | 224 |
| 1,500 to 5,000 | 69 | 197 | 371 |
| More | 30 | 322 | 551 |

We suspect the venues' own machines, and **have not confirmed it**:

- With `--tls`, the strangers among the pests still speak plain HTTP. From another machine they are refused with `tls_required`, so none was
  granted anything, and most dial again after 20 ms. They made 1.66 million such connections in 20 s. So this run tested a flood of
  connections, and not the pools that `bodies`, `pages` and `slow-log` are meant to fill.
- That flood and the pests' uploads leave by the venues' own machines, whose network was a tunnel that uses their cores. Those machines
  went from about 0.3 cores to about 2.7 of their 4. The mean validator went from 0.20 to 0.29, over the whole timed part.
- One newcomer could not even finish TCP and TLS in 3 s, at 268 ms from a validator that its own machine did not pester. A loss of 0.1% hardly explains that.
- With four validators on loopback, where the strangers do get in, the median rose by only about 40 ms.

A second cause may be the carriers' uplinks. A wide batch is 80 kB, or 136 ms of what a carrier allows itself of 1 Gbit/s, and the tunnels
carry only a few hundred Mbit/s. By the bytes sent there were about 15 a second, which occupies 1 to 4% of the carriers: enough for the tail, and not
for the median. To tell the causes apart, run once with only `wide` and `noops`, and once with only the five strangers.

**The newcomer's 3 s cover a download as well as admission.** It needs four round trips for TCP, TLS, the header and the first bytes of the
height. The rest of the height comes in slow start, by which 14, 43, 101, 217 and 449 kB have arrived after successive round trips. From the rates of the log
and the disk, we estimate the mean height at 100 kB without pests and 235 kB with them. That is **eight round trips, or 2.4 s at 300 ms**, before
any loss, and one such download in seven loses a packet. On one machine the delay is injected above TCP, so there is no slow start, and nobody fails.

The report names the first failure of each machine. Those with a key were 101, 127, 220, 309 and 309 ms from their validators, and **none shared an
address with that validator's pests**. Strangers failed hardly more often: 13 of 160. Distance can explain the last two, and with a loss the third. The first two need
much more loss, or a cause that we have not found. The probe does not record which step was slow, and has not been changed.

## Memory and execution threads
Our own figures, for the largest of four validators, in MB, on a busy machine. Each figure is one run, and the lab's bound is 187.5.

```sh
tidewater-lab generate pests w --validators 4 --accounts 1000000 --seconds 24 --seed 13   # or standard, for 14 s
tidewater-lab run w --out o --patience-s 5 --tls --node-set execution_threads=7
```

| | `standard`, 1 thread | 7 threads | `pests`, 1 thread | 7 threads |
| --- | ---: | ---: | ---: | ---: |
| f40243a | 92 | 120 | 157 | 180 |
| The same with `MIMALLOC_ALLOW_THP=0`: no huge pages | 66 | 73 | 131 | 156 |
| 0275035 | | 119 | | 185 |
| The same, if the calling thread allocates the workers' buffers (not committed) | | 106 | | 198 |
| And if it also decodes every batch itself (not committed) | | | | 180 and 168 |

**With no pests, a worker costs 4.7 MB, of which it uses about 1.** The allocator gives each thread a page of 64 or 512 KiB for every size that it asks for, and
huge pages make all of each resident. [The API's workers](060-shares-of-the-api.md#wrong-guesses) met the same thing.

**Neither change mends `pests`,** where validators of one run differ by up to 30 MB. We guessed that each worker keeps the memory of the most
batches that it ever decoded, up to 4 MiB, and the last row is too noisy to say. Only turning off huge pages gave a clear margin. We have not done that: it also takes
them from the balances, and its cost in CPU has not been measured at 150 validators and 20,000,000 accounts.

## What is left
- **That 201 MB fails the lab's bound on memory,** which is 187.5 at four validators. Those had seven execution threads each. With
  one it was 164, and with seven and a window of 3 MiB still 191. The bound has no term for threads, and has not been changed.
- **`pests` misses its targets on real machines,** as above. The strangers among the pests should speak TLS where the validators ask for it, and
  run on machines of their own. The simulator has neither the strangers nor the cost of packets.
- **On real processes the rate holds at twice the knee, and not at four times,** where the target is within a tenth of the peak.
  Other programs could use those processors, so the size of the fall is unsure. Our guess is that the API takes the processor: it
  reads and checks every batch before the queue refuses it. The simulator does not charge for that.
- Small venues wait behind what is under way, which is seconds on a slow chain.
- A venue that is alone is still delayed beyond about 300,000 settles a second.
