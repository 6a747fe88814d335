# With 20,000 venues, the cache of recent heights could hold 330 MB of trees

**State:** mended
**Cost:** on a private chain with over 1,000 venues fewer heights stay in memory, down to 16, and an older one is read from the disk

## How it showed
By profiling a validator and a Python client at `da0e6278`, on a private chain of four. Fifty venues each paid a line a second, and the rest were idle. Each row is one run of 15 s, on a very busy machine.

| Venues | A validator's cores | Of that in hashing | Its MB after 35 s | The clients' cores | CPU to start a validator, and a command, s |
| ---: | ---: | ---: | ---: | ---: | ---: |
| 2,000 | 0.05 | about 5% | 57 | 0.30 | 0.2 and 0.2 |
| 20,000 | 0.11 | about 40% | 173, and rising by 4 a second | 0.27 | 1.1 and 1.0 |

## The cause
A private height's tree has a salted leaf for every venue, so that nobody learns who was idle. That is 64 bytes for each. The cache kept up to 256 heights, and counted only their batches. Nor was a caller charged for building the tree of a height that it had read from the disk.

## The fix
The cache also counts leaves, and keeps 16 MiB of them beyond the latest 16 heights. A caller pays for a tree that is built for it alone.

## The test
`the_trees_of_recent_heights_take_little_memory…`, in `crates/api/src/recent.rs`. The charge has none.

## What still grows
- Execution hashes that tree for each height that has transactions, and the API does so again. It is three hashes for each venue. The header depends on it, and two of the three are too short for the hasher that takes many at once.
- Whoever loads a genesis checks that every key is sound, which is 50 µs for each.
- A handshake looks for its key among all venues', one by one. That is by reading.
- A running client's profile showed nothing that grows.

After the fix, a validator's profile under `flurry` with 2,000 connected venues was flat: no function had 4%. Twenty thousand that are all connected have not been tried.
