# What one machine serves

These are release builds on a virtual EPYC of 32 cores that ran nothing else, on 10 January 2027. *Before* is `a1618bbc`. *After* is `d42a1d65`, which also has the new ordering rules and the work on standbys, so
a rate's gain is not one change's. They took turns three times. The cores waited for their host for 2, 1 and 26 s in the runs before, and for 4, 6 and 7 s after. Every finished run passed the lab's checks.

## Size
`journal/measurements/scripts/measure_opening.sh mixed 10000000 2000 private`, on two cores, while the rates below ran on the others. The third run before was stopped by our time limit.

| | Before | After | Target |
| --- | --- | --- | --- |
| Most memory after a start, MiB | 559, 561 | **192, 192, 192** | 200 |
| Healthy from a checkpoint, s | 3.74, 3.74 | **0.82, 0.89, 0.94** | 1 |
| CPU for that, s | 3.61, 3.60 | 0.67 each | [The floor](../decisions/451-accounts-opened-in-no-order.md) is 0.35. |
| Healthy from the file, s | 7.6, 6.5, 6.7 | 5.1, 7.7, 6.0 | |
| `genesis assemble`, s | 30, 32, 38 | 16, 15, 14 | |
| `setup`, s | 16, 16, 15 | 7, 8, 7 | |

That start had almost no log to replay. By arithmetic a replay takes 0.2 to 0.3 µs a transaction, so it adds up to about 6 s at this size, and 50 s at 250 million accounts. **That was not measured.**

## Rates
```sh
tidewater-lab generate standard w --validators 4 --network none --rate 3000000 --seconds 10 --seed 5201
scripts/rate_run.py target/release w 2 --tls --node-set fast_signatures=false     # or 6
```
We used a variant of that script, which ran the two rows for two cores side by side. Figures are millions a second whose receipts came within the ten seconds.
*Quick rounds* are `timers.min_round_ms=15` before, and [a patch that is set aside](../set-aside/quicker-rounds-for-a-backlog.md) after.

| | Before | After | Target |
| --- | --- | --- | --- |
| Two cores, as shipped | 1.40, 1.31, 1.32 | **1.46, 1.42, 1.35** | 1.5, **missed** |
| Two cores, quick rounds | 1.35, 1.54, 1.22 | 1.79, 2.09, 1.67 | |
| Six cores, as shipped | Not run | Not run: at most 1.8 | 3, **missed** |
| Six cores, quick rounds | 2.89, 2.84, 2.96 | 2.79, 2.82, 2.84 | |
| There, the longest cycle, of 2.3 million, s | 3.3, 3.2, 3.3 | 5.0, 5.5, 4.3 | |
| CPU on two cores with quick rounds, ns a transaction | 1,348, 1,148, 1,388 | 925, 833, 910 | |

**What stands in the way is a rule, and not the processor.** A carrier has one parcel of 1 MiB in a round of at least 50 ms, and a transaction weighs 47. Four carriers so take 1.78 million a second at most,
of which copies use 5%, and the first second is slower. On six cores with quick rounds the chain keeps up: what is missing from three million was under way when the time ended.

At 900 ns two cores allow 2.2 million. The floor is about 400: 150 to hash the state and the bytes, 100 to execute, 50 to decode once, and 100 for ciphers, signatures and the log.
A profile on two cores, before [the decoder's changes](../decisions/452-forecasting-a-busy-account.md#smaller-changes), gave 16% to the transfers, 12% to hashing the state, and 19% to decoding and checking batches.
Each of four validators decoded a batch three or four times: from the venue, in a parcel, and to execute it.

## The executor
`tidewater-lab generate NAME w --seconds 15 --seed 5202`, and `exec w --threads 8`, three times in each turn. These are the reference's time over the executor's. Every result was equal.

| | Before: median | Range | After: median | Range | Target |
| --- | ---: | --- | ---: | --- | ---: |
| `standard` | 2.9 | 2.5 to 3.2 | **3.15** | 2.5 to 3.7 | 3 |
| `short-maker` | 2.1 | 2.0 to 3.0 | **3.0** | 2.7 to 3.7 | 2.2 |
| The executor's ns, `standard` | 151 | 138 to 164 | 138 | 124 to 166 | |
| The executor's ns, `short-maker` | 205 | 194 to 227 | 145 | 131 to 166 | |

`standard` was under 3 in two runs of nine, and its gain is within the noise. The highest ratios are of runs in which the reference was slow.

Earlier runs of `ce7a5c1a`, on seed 5102, had more cases:

| Threads | `standard` | `short-maker` | `capped` | `onward` | `aligned` | `netting` |
| ---: | --- | --- | --- | --- | --- | --- |
| 1 | 1.00, 1.00, 0.95 | 1.00, 0.94, 0.95 | | | | 1.01, 1.25, 1.06 |
| 2 | 1.47, 1.36, 1.51 | 1.34, 1.34, 1.73 | | | | |
| 4 | 1.97, 2.51, 2.20 | 2.22, 2.28, 2.29 | | | | |
| 8 | 3.00, 2.92, 3.39 | 3.03, 3.29, 3.08 | 3.46, 3.37, 3.40 | 3.34, 3.85, 3.42 | 3.26, 3.29, 3.22 | 1.22, 1.28, 1.22 |

With `--block 300 --pause-ms 1`, eight threads gave 0.96, 1.38 and 1.17, and one gave 0.91, 1.03 and 1.17. So waking the workers uses up most of their gain on a small block.

## National size
With 250 million accounts, 2,000 venues and a private chain, `exec --threads 1 --block 25000` took 657, 644 and 646 ns before, views included, and 629, 679 and 828 after. **Nothing was gained.**

We suspected misses in the cache and the TLB. A profile inside one of four validators at 200,000 a second says otherwise. Its execution thread took 908 ns:

| | ns | |
| --- | ---: | --- |
| BLAKE3 on eight lanes | 305 | At its floor: about nine cells of the tree for each transaction, and the views' bytes |
| Walking that tree | 80 | Prefetched, in huge pages |
| BLAKE3 on single short inputs | 100 | Seven for each of 2,000 venues in every height, since each has new salts |
| Writing the views' lines | 115 | |
| The transfers | 190 | They take 120 on a small state. |
| The rest | 118 | |

So a larger state costs mostly more hashing, which only other roots could save. The 1.7 µs [on 150 machines](where-the-time-goes.md) was wall time on shared hosts, and did not show here.

A second thread on two cores cut the execution thread's time to 579 ns, for 18% more CPU. But rounds fell from 19 to 17 a second, and p99 rose from 1.5 to 2.1 s, in one run each. So the default stays one thread.
