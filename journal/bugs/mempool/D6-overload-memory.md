# D6: Overload alone took validators past their bound on memory

**State:** mended
**Cost:** the heap grows by small pages after the start, which an earlier trial put at 3% of the processor time, and 14% under `pests`; beyond 8 MiB, batches that wait are decoded again, which by an earlier measure is about 20 ns a transaction

## How it showed
With no fault and too little CPU, validators of a committee of 150 reached 922 MB, and later 1,026. At four validators, `pests` with seven threads of execution passed its bound of 187 MB.

## The cause
- **`pests`.** mimalloc gives each thread a block for every size that it asks for, and a huge page makes all of each resident.
- **Overload.** Answers that peers were too busy to read had only a limit for each link, and parcels that were ordered had none. Validators that fell behind drowned in copies.
  And every budget fills at once: the queue, the carriers' windows, the heights that wait to be executed, and the API's open requests.

## The fix
Once the heap is warm it grows by small pages. The ledger and what is touched at the start keep their huge ones. The rest is the fixes of [D4](../ordering/D4-link-memory.md),
[D5](D5-flooded-parcels.md) and [B8](../catching-up/B8-catching-up.md). These are one run each, on a machine that was busy with other work:

| The largest validator, MB | Bound | `34ef07c` | Now |
| --- | ---: | ---: | ---: |
| `pests` at 4, seed 13, `--tls`, seven threads | 187 | 203 | 154 |
| `standard` at 40, seed 13, 40,000 tx/s for 50 s, all on two cores | 236 | 425 | 116 |
| The same for 200 s, with about one core for all 40 | 236 | not run | **286**, and level from 140 s on |

In the second row the new code got more of its cores, and committed 27,500 a second where the old committed 15,400.

Two more causes went with [H13](H13-overload-collapses.md): standbys' copies, and a rate limit that grew with the overload. When execution is the limit, four simulated validators now hold 63 MB and not 86, where 68 are allowed.

### What was still held
The third row still passed its bound of 235 MB after [the heap began to give memory back](../operations/the-heap-keeps-every-peak.md). So its allocations were sampled, with their callers, at six validators after 190 s.
Each had about 200 MB of heap resident, and 121 in use:

| In use | MB |
| --- | ---: |
| Parcels and other messages from peers | 43 |
| Batches kept decoded, which only saves decoding them again | 34 |
| The queue | 13 |
| Packets in the imitated network, which a real chain does not have | 11 |
| The rest | 20 |

The other 80 were the allocator's. It gives back 512 KiB of parcels only when all of them are free, and in an overload a few long outlive their neighbours.

Only 8 MiB of batches now stay decoded. That mended the simulator's case, but not this one. So an allocator was tried that gave the kernel the inside of each block as it was freed, while the heap was large.
These are one run each, with the validators on one core of a machine whose load was 100 to 430:

| The third row | The largest validator, MB |
| --- | ---: |
| Before, at `6daeed9` | **272** |
| With 8 MiB decoded, as kept | **273**, of which about 12 were the sampler's |
| And blocks of 10 to 80 KiB given back | **237** |
| And larger ones too | 203 |
| The same, only once the process had grown by 100 MiB | **242** |

**That allocator was not kept.** It met the bound in one run of three, and touching the pages again takes the processor, which an overload is short of. In the run of 203 MB the kernel took 40% of the validators' time, and not 24%.
That run committed a fifth less in its first minute, and the lab gave up after a minute with no answer, though heights still came. The run from before also fell to a few hundred transactions a second, but answered every line within 11 minutes.

## The test
`the_heap_grows_by_small_pages_once_it_is_warm`, in `tidewater-node`.
In the simulator, `costs::a_long_overload_keeps_to_the_bound_on_memory` and `costs::a_long_overload_of_ordering_keeps_to_the_bound_on_memory`. The second held 81 MB with 32 MiB decoded, and now 60, where 68 are allowed.

## What was left
The third row still passed its bound, by about 25 MB, and the allocator keeps more than that.

The budgets also added up to more than the bound, and an overload that is deep and long enough fills them. Of thirteen more cases in the simulator, with 4 to 13 validators, three passed the bound, by 1 to 33 MB, and one reached it.
`costs::an_overload_that_fills_every_window_keeps_to_the_bound_on_memory` was the worst: ten validators reached 113 MB in 200 s, where 80 are allowed, and no more in 400 s.

That case held 69 MB with a queue of 8 MiB, which an operator can set as `queue_mb`. It held 83 with half the carriers' windows, and 64 with a quarter. Neither became the default: a small queue turns honest bursts away,
and the windows are also how much of a carrier's a validator accepts while it is behind, which was not tried against liars.

A queue that shrinks to an eighth only while some venue's backlog has stood for a while, as in CoDel, would spare honest bursts. It was tried, and did too little. On the test's six seeds the peaks were
80 to 105 MB without it, 81 to 99 with a wait of 5 s, and 74 to 103 with 1 s.

At 150 validators with 2 million accounts and full CPUs, [the independent check](../../reviews/checks-of-the-first-fixes.md#at-150-validators) saw 606 MB where 404 are allowed, and a wait of 55 s among 49 liars. That was before most of these fixes,
and no overload at 150 has been measured since. On an idle machine at `97d446f` that run held 302 MB, and `check run -full` 617 of its 800.

## The last fix
[A bound on what is under way](../../decisions/341-a-bound-on-executions-backlog.md) now follows the validator's speed, so the carriers' windows no longer fill. These are the peaks of
`tidewater-lab measure standard --validators 10 --ordering-slowdown 300 --seconds 200`, where 80 MB are allowed. Each row adds to the one above.

| | Seeds | MB |
| --- | --- | --- |
| Before | 0, 1 | 84, 102 |
| The bound | 0 to 5 | 73, 75, 76, 79, 82, 87 |
| Parcels that are kept for peers share their 32 MiB with the queue and the inbox | 3 to 5 | 59, 64, **87** |
| Parcels in the inbox count as under way | 0 to 5 | 47, 47, 51, 47, 46, 46 |

The last step was the cause. A validator charges a parcel only once it has checked it, so the further behind one was, the more room it saw.
