# How the log reaches the disk

**State:** in force
**Area:** disks
**Decision:** The log is appended with `O_DIRECT`, which saves 0.65 of a core at 150 validators.
**Cost:** Recycling files would be cheaper by under a tenth of a core.

## The problem
Every round waits for one sync, and 150 validators share one disk. Each writes about 1.6 MB a second.
The design's measurements had a sync at 17 ms at p99, and warned that fresh memory is dear on this
machine. Appending through the page cache takes a fresh page for every 4 KiB: 60,000 a second in all.

## The options
`cargo run -p tidewater-store --example ways_to_write -- DIR`: 150 processes, each writing 160 KiB and
calling `fdatasync` every 100 ms, all within the same 50 ms. One run of 6 s for each way, with the
machine otherwise idle. The wait is the write and the sync together. Cores count the kernel's own threads.

| Way | p50 ms | p99 ms | max ms | Cores |
| --- | --- | --- | --- | --- |
| Through the page cache | 0.81 | 1.65 | 7.4 | 0.85 |
| The same, dropping the pages after each sync | 0.41 | 1.01 | 1.5 | 0.22 |
| Over a recycled file that is still cached | 0.24 | 0.58 | 1.6 | 0.09 |
| **`O_DIRECT`** | 0.34 | 0.89 | 2.2 | 0.20 |
| `O_DIRECT`, four fifths written before the vertex is signed | 0.25 | 0.86 | 4.7 | 0.26 |
| `O_DIRECT` into `fallocate`d space | 0.26 | 1.03 | 2.5 | 0.16 |
| The same, four fifths written early | 0.20 | 0.70 | 1.5 | 0.18 |
| `O_DIRECT` over a recycled file | 0.30 | 0.83 | 1.4 | 0.12 |

All eight stay in the example, so the comparison can be made again on another disk.

## The choice
Plain `O_DIRECT` appends. Staying out of the page cache is the one large gain: 0.65 of a core. All
the rest are within 0.15 ms and a tenth of a core of each other, in a round of 100 ms.

- Recycling is the cheapest, but there is nothing to recycle until the folder is full, an archive
  never has any, and the cached kind would pin every validator's whole history in memory.
- Dropping pages ties with `O_DIRECT`. But after a failed sync Linux marks the unwritten pages clean,
  and a restart could read from the cache what the disk never got. Direct writes leave no such pages.
  Where a file system refuses `O_DIRECT` the store uses the cache, and that risk remains.

## Wrong guesses
I expected the sync to cost milliseconds and preallocation to be needed, to keep each append out of
the file system's journal. It took a third of a millisecond. This machine's ext4 has no journal,
which no doubt helps. On one that has, measure again: `direct+allocated` and `direct+recycled` may win.
