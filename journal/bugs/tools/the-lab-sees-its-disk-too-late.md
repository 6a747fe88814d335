# On a busy machine, the lab stopped a run only after it had passed `--disk-mb`

**State:** mended
**Cost:** near the limit, lines are sent late, which counts towards their waits

## How it showed
Both tests that fit a run in 90 MB failed in runs of all the checks at loads of 150 and more. `a_run_fits_its_disk_although_its_rounds_are_slow` took 93 MiB. The other was "stopped before it outgrew 90 MB", twice.

## The cause
Their workload was sampled ten times a second, at a load of 200 on 32 cores.

| | Heights a second | Log, MiB | Export | Checkpoints | Most in all |
| --- | --- | --- | --- | --- | --- |
| As it is | 7.5 | 33 | 40 | 4 | 77.8 |
| With rounds of 700 ms | under 1.5 | 56 | 30 | 0 | 87.7, and stopped |

The run writes 3 MiB a second, so [the watch](slow-rounds-overfill-the-lab.md) left under a second between its trigger and the limit. But it saw only what was on the disk, and a slow height brings several seconds of the trace at once. That, or a watch that was itself starved, explains the 93 MiB. The failure was not caught in the act.

The other test needs a speed. A checkpoint comes every 8 s of the trace, and nothing below it is pruned for 64 heights more. By the figures above, the run fits only with over 3 heights a second. CI once ran it alone, and no longer does.

## The fix
Venues may have under way only what the disk has room for, by the forecast's bytes for a transaction. A watch that is late therefore holds them back too. They wait for up to 10 s at a time, in which pruning may make room, and then the run is stopped.

So the first failure no longer depends on when the lab looks. **The second is only rarer:** a machine that stays far below 3 heights a second still has its run stopped. Both tests are unchanged.

## The test
`nothing_more_is_sent_while_what_is_under_way_would_fill_the_room` in `crates/lab/src/venues/ration.rs`.
