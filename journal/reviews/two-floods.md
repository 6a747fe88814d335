# Two floods that nobody had tried

Neither halted the chain or broke a promise, and nothing was changed for them. Each figure is one run, with liars that were patched for it and not kept. Neither was run at 150.

## One validator is flooded while the liars abstain
With `f` liars silent, every round waits for every honest validator. So the liars need only keep one busy.

We ran 31 real processes on a busy machine, with the world's delays and 1,000 tx/s. Ten liars sent no vertex. Each offered one victim 12 MB a second of one kind of message, as [the links count it](../../docs/design/storage-and-links.md),
which is three quarters of what a link reads. What the links carried of that was not measured.

| The message | The victim's ordering thread, cores | Cycle p50 / longest, ms |
| --- | ---: | ---: |
| None | 0.06 | 1,195 / 1,622 |
| An answer of 2,048 vertices, not asked for | 0.46 | 1,623 / 2,748 |
| 512 echoes and vouches | 0.29 | 1,665 / 2,913 |
| A request for 512 parcels that do not exist | 0.24 | 1,677 / 2,919 |
| One dangling vertex, relayed again and again | 0.17 | 1,731 / 2,518 |
| The same, as a proposal | 0.14 | 1,402 / 2,611 |
| A question about the time | 0.07 | 1,449 / 2,109 |

No validator passed 84 MB. Links are read in turn, and 4 MiB at most before a step, so a flood delays honest messages and cannot shut them out.
**By arithmetic, 49 liars could fill that thread,** if the victim's link carries gigabits. Rounds should then slow and go on, but that was not seen.

## Liars carry all that a hostile venue signs
Liars keep to no rate limit, and [what that does to memory](../bugs/mempool/D5-flooded-parcels.md) was mended. This is what it does to waits, in the simulator, at 13 validators on links of 10 Gbit/s.
Four had their limit lifted, and can fill a quarter of what 49 can. To make up for that, execution took 17 times its usual price, and honest venues sent a seventeenth of 40,000 tx/s.

| Honest cycles, ms | p50 | p99 | Longest |
| --- | ---: | ---: | ---: |
| No flood | 578 | 693 | 733 |
| A hostile venue fills every queue | 713 | 1,286 | 1,309 |
| And four carry it with no limit | 752 | 1,745 | 1,845 |

The median rose 1.3 times. Those four did not also sit on honest batches, which [can now cost 16 rounds more](../bugs/mempool/H13-overload-collapses.md) on so busy a chain.
In another pair of runs, at 40,000 tx/s with that venue and four liars that `smother`, that rule took p99 from 1.7 to 2.1 s.
