# What is logged and never ordered

**State:** in force
**Area:** disks
**Decision:** A segment is rewritten with its heights alone, so that what is never ordered cannot fill the disk.
**Cost:** What is not yet collected stays, whatever its size.

## The problem
The [internal review](../README.md#reviews) of 4b490fc filled a disk past `retention_mb` with replays, and we answered by letting
ordered bytes bring the next checkpoint closer. That mended the instance. The log also holds twins, and
parcels that are acknowledged here and then lapse. Neither is ordered, so neither brings a checkpoint
closer, and nothing since the newest checkpoint could be pruned.

By the budgets, 49 liars of 150 can each have 2 MiB of parcels lapse every 32 rounds, which is about
30 MB/s, and add 5 MB/s of twins. The 4,096 heights between two checkpoints then hold about 14 GB,
whatever `retention_mb` says. That is arithmetic. The test that failed first has a limit of 4 MiB and
200 kB of such parcels a round, and passed the limit in round 20 of the 64 before its checkpoint.

## Options
Only the last was built.

| | Trouble |
| --- | --- |
| Count them towards a checkpoint | Each validator has logged different ones, so they would checkpoint different heights, and [nobody could fetch one from many peers](036-which-checkpoint-to-fetch.md). |
| Two logs: one for the graph and parcels, and one for heights | The cleanest, and liars could not displace history at all. But [every batch is written twice](016-log-layout.md), and a vertex waits for two syncs, every round, for the sake of an attack. |
| Log the heights again at the end, as mending does | No new mechanism, but segments are then out of order, and pruning, scrubbing and starting all read that order. |
| Punch holes | Blocks are shared, and a hole looks like damage. |
| **Rewrite a segment with its heights alone** | A pause in the log, and a lock for readers. |

It is a last resort: it runs only when pruning has nothing left to remove, and only on a segment that
is at least half dead. So a folder of the default size never does it without liars, and a folder that
is simply too small for honest traffic does not copy its log in vain.

## Figures
`cargo run --release -p tidewater-validator --example log_under_load -- DIR 500 RETENTION_MB LAPSING_KB`: a
minute at 40,000 tx/s, with no checkpoint. The machine's 32 cores were at a load of 40, so the times say
only that the pause is lost in that noise.

| Limit, MiB | Lapsing a round | Largest folder, MiB | A round's appends and sync, mean / longest, ms |
| --- | --- | --- | --- |
| none | 0 | 105 | 0.5 / 3 |
| never reached | 1.8 MB | 1,155 | 4.7 / 21, 9.7 / 349, 9.2 / 108 |
| 512 | 1.8 MB | **478** | 7.0 / 103, 12.1 / 237, 7.5 / 149 |
| 32, below what the heights need | 0 | 106 | 3.2 / 134 |

## What went wrong
A height that cannot be read cannot be copied, and the rewrite removes the bad block by which the scrubber
would have found it. I noted it as damaged, and a test showed that note being dropped twice over: because the
height was still in memory, and because the oldest height of the log was taken for pruned. The folder
would then have had a gap that nobody mended, and released nothing until the next checkpoint.

## What is left
- What is not yet collected is promised to peers, and stays whatever the size. While no height is
  certified it grows, on disk as in memory: by a round a second, and by the twins that liars are allowed.
- Liars can still shorten the history that is kept, down to the newest checkpoint.
- An archive has no size, and kept all of this for ever. That has [since been mended](../bugs/disks/D11-archive-keeps-junk.md).
