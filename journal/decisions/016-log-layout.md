# Laying out the log

**State:** in force
**Area:** disks
**Decision:** The log is checksummed blocks in segments, and a height points at the batches that the segment already holds.
**Cost:** 0.3% more bytes, and about 1.5 kB of memory for each segment.

## Write each batch once
A batch arrives in a vertex, which must be synced, and ends in a height, which must be kept. Writing
both in full would add 1.2 MB/s for each validator: 12.7 GB more in a run of 70 s with 150.

So a height points at the bytes inside the vertices. It points only within its own segment, and
copies the few batches that lie across a boundary or came by catching up. A segment can then be
pruned, or lost, without harming another.

`cargo run --release -p tidewater-validator --example log_under_load -- DIR 500` (and `1`): a minute of
one validator's log at 40,000 tx/s with 150 vertices a round, on an idle machine, one run each.

| Transactions in a batch | 500 | 1 |
| --- | --- | --- |
| Batches, kB/s | 1,208 | 5,503 |
| Disk, kB/s, indexes included | 1,641 | 7,997 |
| Appending and syncing one round, mean / longest | 0.50 / 2.8 ms | 2.9 / 6.5 ms |
| Looking up an unused nonce | 89 ns | 57 ns |
| Looking up an old nonce | 13 µs | 10 µs |
| Reading an old height | 0.46 ms | 2.2 ms |

By that, 70 s of 150 validators is 17 GB with full batches. With one transaction in each it is 84 GB.
The same program with the machine at a load of 120 took 9 ms a round, and 232 ms at worst: the log's
thread needs a CPU as much as it needs the disk.

## Checksum blocks, not records
With a checksum on each record, finding the next record after damage means searching the bytes, and
a venue chooses most of those bytes. A batch could hold a well-formed "record". With a header on every
4 KiB block, no stranger's byte is ever where a header is looked for. It costs 0.3%, suits `O_DIRECT`,
and lets one checked reader serve segments, indexes and checkpoints. Padding each write to a block
wastes 2 KiB a round, and means that no synced block is ever written again.

## A torn tail is not damage
If it were, a power cut of everyone would make everyone forget, and the chain would wait for its
operators. If damage passed for a torn tail, a validator could sign a twin. The options, on paper:

| | Trouble |
| --- | --- |
| Each block says how many were synced before it | Nothing speaks for the last write, and that always holds the last own vertex. |
| Zeros are torn, and anything else is damage | A file system that leaves rubbish after a crash makes everyone forget. |
| Write and sync a marker after each sync | Two syncs a round. |
| **The first, and a watermark file that is overwritten and never synced** | It may lag after a power cut. |

I began with the first alone, and saw its hole while listing what it would prove. The watermark is one
24-byte write to a cached page. What is left needs a power cut and damage to the last write together,
and then looks like a disk that is one round old, which the rules for coming back already count.

## Indexes without a database
The design suggested redb. A segment never changes once it is full, so its index can be a sorted file
that is written once and bisected in place, and is pruned by removing it. Nothing is written for a
batch as it commits, and a venue's consecutive nonces in one height share a row. I did not build the
redb version, so there is no figure for it. It would also have had to run on the simulated disk.

The price is a summary in memory for each segment, about 1.5 kB, and two small reads of it at start.
That is flat under any retention size, and about 25 MB for each terabyte of an archive.
