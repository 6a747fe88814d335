# Maintenance off the log's thread

**State:** in force
**Area:** disks
**Decision:** Pruning and compaction run on a thread of their own.
**Cost:** The disk is still shared, so a removal can delay a sync.

## The problem
Every proposal waits for a sync of the log. When a segment filled, the same thread wrote its index, removed old segments and
compacted others before it synced again. An [internal reading](../README.md#reviews) of 68054f5 timed 150 such removals at 223 ms, on a machine that
150 validators shared. That figure is not our own. Validators log much the same bytes, so they fill their segments at about the
same time, and a quorum cannot be counted on to go on without them.

## Both ways
Both are in the code, since the simulator and an import have one thread. The example writes 600 rounds of one validator's log at
40,000 tx/s as fast as it can, with 900 kB a round from liars that is never ordered, under a retention of 256 MiB. These are our own
figures: five alternating pairs at decb7de, in the tests' profile, on a machine whose cores and disk were both very busy. So
only the comparison within a pair means much.

| | The longest round of each run, ms | The folder at its largest, MiB |
| --- | --- | --- |
| On the log's thread | 62, 68, 158, 134, 142 | 239 |
| **On a thread of its own** | 7, 39, 68, 50, 107 | 242 to 247 |

```sh
INLINE=1 cargo run -p tidewater-validator --example log_under_load -- /tmp 1000 256 900    # and without INLINE
```

## The choice
A thread of its own (a141bbc), which had the shorter longest round in every pair. It does one job at a time. The log waits for it
only if it has filled about half of the next segment first, so the folder still keeps its size, and a failure of maintenance stops the
validator as a failure of the log does. `crates/store/tests/store/maintenance.rs` tests each of those.

The disk is still shared, so a removal can still delay a sync. Whether this ends the stalls of 0.7 s that were seen with 150 validators on one
machine has not been measured.
