# D6: Overload alone took validators past their bound on memory

**State:** partly mended
**Cost:** the heap grows by small pages after the start, which an earlier trial put at 3% of the processor time, and 14% under `pests`

## How it showed
With no fault and too little CPU, validators of a committee of 150 reached 922 MB, and later 1,026. At four validators, `pests` with seven threads of execution passed its bound of 187 MB.

## The cause
- **`pests`.** mimalloc gives each thread a block for every size that it asks for, and a huge page makes all of each resident.
- **Overload.** Answers that peers were too busy to read had only a limit for each link, and parcels that were ordered had none. Validators that fell behind drowned in copies.
  And every budget fills at once: the queue, the carriers' windows, the heights that wait to be executed, and the API's open requests.

## The fix
Once the heap is warm it grows by small pages. The ledger and what is touched at the start keep their huge ones. The rest is the fixes of [D4](bug-D4-link-memory.md),
[D5](bug-D5-flooded-parcels.md) and [B8](bug-B8-catching-up.md). These are one run each, on a machine that was busy with other work:

| The largest validator, MB | Bound | `34ef07c` | Now |
| --- | ---: | ---: | ---: |
| `pests` at 4, seed 13, `--tls`, seven threads | 187 | 203 | 154 |
| `standard` at 40, seed 13, 40,000 tx/s for 50 s, all on two cores | 236 | 425 | 116 |
| The same for 200 s, with about one core for all 40 | 236 | not run | **286**, and level from 140 s on |

In the second row the new code got more of its cores, and committed 27,500 a second where the old committed 15,400.

Two more causes went with [H13](bug-H13-overload-collapses.md): standbys' copies, and a rate limit that grew with the overload. When execution is the limit, four simulated validators now hold 63 MB and not 86, where 68 are allowed.

## The test
`the_heap_grows_by_small_pages_once_it_is_warm`, in `tidewater-node`, and `costs::a_long_overload_keeps_to_the_bound_on_memory`, in the simulator.

## What is left
A long overload of ordering still passes the bound. The third row was run again on a busier machine: 384 MB without the fix of H13, and 343 to 356 in three runs with it.
One run counted allocations. At about 280 MB resident only 130 were in use: parcels took 35 to 50, and the queue was filling to its 32 MiB of weight. The other 150 are the program, the balances,
and what the allocator keeps, since it was told [never to give memory back](a-warm-heap.md). Smaller budgets could save some 40 MB, which is not enough, and would turn honest bursts away.

`costs::a_long_overload_of_ordering_keeps_to_the_bound_on_memory` is expected to fail: it reaches about 81 MB, where the simulator allows 68.

At 150 validators with 2 million accounts and full CPUs, [the independent check](checks-of-the-first-fixes.md#at-150-validators) saw 606 MB where 404 are allowed, and a wait of 55 s among 49 liars.
On an idle machine at `97d446f` that run held 302 MB, and `check run -full` 617 of its 800.

`pests` at 4 with seven threads [still passed its bound](runs-of-the-check.md) in one run of nine, at `96ec005`: 177 MB where 166 are allowed. The others held 138 to 153. That has [since been mended](bug-the-heap-keeps-every-peak.md): a large heap now gives memory back. The figures above are from before that.
At `75a5e16` [one run like the third row](runs-of-the-check.md#after-the-last-fixes) reached 235.4 MB, where 235.3 are allowed. At `095f1dd` [another](runs-of-the-check.md#at-095f1dd), whose core was shared with other work, reached 257 MB.
