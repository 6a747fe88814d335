# Some calls took tens of seconds, with no known cause

**State:** unconfirmed
**Cost:** none yet

## How it showed

| What was seen | Where |
| --- | --- |
| A cycle of 300,000 lines was answered 34 s after it had committed, with no fault under way. | [On the design of heads](../../set-aside/heads/going-live-and-storms-on-heads.md), at a load of 100 to 400 on 32 cores |
| Repeats of 300,000 lines took up to 74 s, most of it after the last fault. | [A storm of seven validators](../../reviews/storms-on-bursts-and-issuers.md), on an overloaded machine |
| The slowest calls of two storms took 21 and 26 s. Their lists of faults were not kept. | [A check of the promises](../../reviews/the-promises-of-the-chain-in-protocol-12.md) |
| One run's p99 was 43% above the earlier release's, with seed 12003. | [A comparison of releases](../../measurements/what-protocol-12-cost.md) |

Every call got the right answer. On a quiet machine the same large cycles took under 5 s.

## The cause

It is not known, and the causes may differ. A busy machine may explain the first three.

## The next step

Trace the path of a large receipt, and keep each storm's list of faults. There is no test, since none of these has been repeated.
