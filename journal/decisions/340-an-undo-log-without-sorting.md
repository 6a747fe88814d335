# An undo log without sorting

**State:** in force
**Area:** ledger
**Decision:** A height's deltas go through a write-back cache of 1,024 accounts into a log of 12-byte entries, which is never sorted.
**Cost:** A height that returns again and again to more than 1,024 accounts keeps up to 12 bytes for each change, where it kept 16 for each account.

## The problem
A profile of a running validator at `0f4186d4` gave 27% of the execution thread to sorting the undo log. The sort summed each account's deltas, and had been added so that the simulator's long overloads kept to the
bound on memory. `tidewater-lab exec` never made an undo log, so no benchmark showed it.

## The options
| Option | Time | Memory |
| --- | --- | --- |
| Sort whenever the log doubles, as before | 813 ns a transaction on a busy machine | 16 bytes for each account, and twice that while it grows |
| Sort only beyond 16 MiB | 497 ns | Up to 16 MiB for each thread and uncertified height. An overload's peak rose from 476 to 558 MB. |
| **A direct-mapped cache, and no sort** | Expected to be as the second | 12 bytes for each change that misses the cache |

**The sort never bounded the worst case.** It saves only when accounts repeat, and a hostile venue names different ones. It seemed to matter because the simulator's load uses 256 accounts, which the cache sums just as well.
The log now also grows in chunks, so it is never copied, and drops the reads that the parallel executor passes as deltas of zero.

## What was not measured
The 497 ns is the second option's, from two validators on two cores each, which then committed 1.56 million a second in place of 0.96. The cache has not been timed on a quiet machine, so neither 1.5 million on two cores nor
3 million on six is shown. Four carriers with one parcel in each round of 50 ms cannot pass 1.7 million, so such a run needs shorter rounds or more validators.

A profile of `cac8b751` at a million a second, on a busy machine, gave execution 617 ns a transaction, ordering 258 and the API 360. Of execution, 28% was the sort, 31% hashing the state, and 25% the transfers.
