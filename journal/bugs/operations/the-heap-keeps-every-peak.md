# Hostile callers took a validator past its bound on memory, with under half of it in use

**State:** mended
**Cost:** speed: a heap of over 48 MiB, and 2 more for each validator, gives back what is freed and must touch it again; under `pests` and `standard` at 4 that took no more processor time than runs differ by, and at 150 it had under 0.01% of a profile

## How it showed
`pests` at 4 validators, with seven threads of execution, [once took 177 MB](../../reviews/runs-of-the-check.md) where 166 are allowed. With the whole run on one core it failed again, at 167.

## The cause
Counted at the allocator, the most that was ever in use was 55 to 78 MB, of which 32 were batches kept decoded. But the heap had up to 143 MB resident.
mimalloc keeps small, medium and large blocks in different parts of the heap, and was told [never to give memory back](../../decisions/006-a-warm-heap.md). So each part stayed at its own peak, with every gap that had ever been touched,
and the sum depended on timing.

## The fix
Once a second a validator looks at the size of its heap. While that is large, what is freed is given back. A small heap stays warm, as before.

| `pests` at 4, seed 11726, in the dev profile: the largest validator, MB | Before | After |
| --- | --- | --- |
| On a busy machine | 134, 153 | 133, 134, and 141 by TLS |
| All on one core | 146, 150, **167** | 124, 130, 131 |
| Three runs at once on two cores | 140, 144, 149 | 118, 126, 126 |

Keeping only 8 MiB of batches decoded gave 133 and 142 for the first two rows, and was not kept.

## The test
`a_large_heap_gives_back_what_is_freed_and_a_small_one_stays_warm`, in `tidewater-node`.
