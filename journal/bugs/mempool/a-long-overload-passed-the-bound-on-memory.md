# In a long overload at 150, validators passed the bound on memory by 1%

**State:** unconfirmed
**Cost:** none yet

## How it showed

An independent test ran 150 real validators on one machine of 32 cores, at `1e0b66df`. Two runs at a quarter of the standard load broke the lab's `bounded_memory`, with 475 and 476 MB where 470 are allowed. One had 300 s of ordinary faults. The other had replays, liars, a split and a restart of all. Their p99s were 49 and 124 s.

## The cause

It is not known: no heap was sampled. In [an earlier overload](D6-overload-memory.md), two fifths of the heap was what the allocator kept, and the simulator does not count that.

Seven simulated validators with 300 times their usual cost of ordering, beside `withhold-parcels` or `all-liars` for 60 s, had waits of over a minute. They held 49 and 44 MB, where 74 are allowed.

## The next step

Repeat such a run for ten minutes, with the heap sampled, to see whether it levels off. There is no test, since it has shown only with 150 processes and minutes of a whole machine. [The sum of the limits](../ordering/D4-link-memory.md) is far above the bound, and has one.
