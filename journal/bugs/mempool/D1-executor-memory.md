# D1: One venue with no money made the executor keep 2.5 GB

**State:** mended
**Cost:** after a stretch of over 65,536 versions in one buffer, the next allocates it again

## How it showed
A venue aimed long nets, whose payments were all drawn back, at each thread and partition in turn. At 8 threads the executor still held
2,551 MB a hundred blocks later. Every validator is hit alike.

## The cause
There are threads × threads lanes. Each could be made to hold a whole stretch, and each kept its largest capacity.

## The fix
After each stretch, a buffer with room for over 65,536 versions is dropped. Ordinary traffic needs a tenth of that.

## The test
`heavy_blocks_leave_no_memory_behind`, in `crates/executor/tests/memory.rs`, counts at the allocator.
