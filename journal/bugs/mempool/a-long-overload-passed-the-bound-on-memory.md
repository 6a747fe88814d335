# After an outage in an overload, validators pass the bound on memory by a few percent

**State:** open
**Cost:** none yet

## How it showed

An independent test ran 150 real validators on one machine of 32 cores, at `1e0b66df`. Two runs at a quarter of the standard load broke the lab's `bounded_memory`, with 475 and 476 MB where 470 are allowed. One had 300 s of ordinary faults. The other had replays, liars, a split and a restart of all. Their p99s were 49 and 124 s.

It was then repeated with 16 real validators at `da0e6278`, with a million accounts, where 203 MB are allowed. Each row is one run on a busy machine, sampled every 10 s.

| All on | Load and faults | p99, s | The largest, MB |
| --- | --- | ---: | --- |
| Two cores | 10,000 a second for 600 s, with two killed, paused or wiped each minute | 3.8 | 143, and still rising slowly |
| One core | The same at 20,000 | 3.1 | 139, and level from 150 s on |
| One core | `all-liars --private` at 40,000 for 420 s, with a restart of all at 200 s | 56 | **215** |

The third held 135 MB before the restart. It peaked a minute after it, and was back under 160 a minute and a half later.

## The cause

It is no leak. The peak comes while the chain works off what venues sent during an outage. Which budgets are then full is not known, since no heap was sampled. [Their sum](../ordering/D4-link-memory.md) is far above the bound.

The allocator is not the whole cause, since the simulator shows it too. There four validators hold 70 to 74 MB on three seeds, where 68 are allowed:

```sh
tidewater-lab measure outage --validators 4 --ordering-slowdown 200 --seconds 80 --fault-at-s 20 --away-s 40 --seeds 0..3
```

## What is left to try

No fix has been tried. The simulator can say what is held at the peak. One total for the queue, the parcels and the heights that are fetched would then be the place to start.

## The test

`costs::an_outage_in_an_overload_keeps_to_the_bound_on_memory`, in `crates/sim`, is expected to fail.
