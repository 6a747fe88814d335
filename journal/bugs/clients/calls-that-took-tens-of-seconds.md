# Some calls took tens of seconds, with no known cause

**State:** no bug
**Cost:** none

## How it showed

| What was seen | Where |
| --- | --- |
| A cycle of 300,000 lines was answered 34 s after it had committed, with no fault under way. | [On the design of heads](../../set-aside/heads/going-live-and-storms-on-heads.md), at a load of 100 to 400 on 32 cores |
| Repeats of 300,000 lines took up to 74 s, most of it after the last fault. | [A storm of seven validators](../../reviews/storms-on-bursts-and-issuers.md), on an overloaded machine |
| The slowest calls of two storms took 21 and 26 s. Their lists of faults were not kept. | [A check of the promises](../../reviews/the-promises-of-the-chain-in-protocol-12.md) |
| One run's p99 was 43% above the earlier release's, with seed 12003. | [A comparison of releases](../../measurements/what-protocol-12-cost.md) |

Every call got the right answer. On a quiet machine the same large cycles took under 5 s.

## The attempts to repeat them

All were on real processes of `da0e6278`, with four validators on a private chain. The machine's load was 170 to 550 on 32 cores, as high as it was then.

**Large cycles.** A Python venue paid 300,000 lines, and repeated them with a new journal, twice for each row. Processes were starved by stopping and continuing them. The commit was read from a validator's metrics.

| Starved | The first call, s | Of that after the commit, s | The repeat, s |
| --- | ---: | ---: | ---: |
| Nothing | 3.6 and 5.3 | 0.3 at most | 1.3 and 1.8 |
| The client, to a tenth | 5.5 and 6.6 | 0.7 | 7.2 and 8.2 |
| One validator, to a thirtieth | 3.9 and 4.7 | 0.3 | 3.2 and 5.5 |
| One validator, in stops of 8 s | 4.4 and 6.1 | 0.4 | 1.7 and 2.8 |
| Every validator, to a quarter | 7.6 and 10.4 | 0.3 | 2.2 and 2.4 |

So no receipt lagged its commit. The 34 s were seen on a design that was set aside.

One guess was that repeats evict each other's heights from the API's cache. With a reference on each line, 1, 2, 4 and 8 repeats at once took 2.4, 4.2, 6.4 and 13.6 s, which is no worse than in proportion. A starved client took five times as long, so a few at once on a starved machine can take a minute.

**Storms.** [The recorded storm](../../../check/storm/README.md) keeps its faults. With seed 3, 26 faults of validators in 150 s and 2,740 payments, the slowest took 8.5 s. The 14 slowest all began in one of the two stalls that the storm made. In the old storms, the two slowest calls that could be traced had also spanned such stalls.

## The verdict

Nothing here shows a wait that a stall or a lack of CPU does not explain. That is no proof of what happened in runs whose records are gone.

The run with seed 12003 had 150 validators, and was not repeated. It is one more p99 that [misses its target](../../../docs/performance.md).
