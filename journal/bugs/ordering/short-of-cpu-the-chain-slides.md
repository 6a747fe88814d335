# With too little CPU the chain slides to waits of many seconds

**State:** open
**Cost:** none yet

## How it showed

With 150 validators on too few cores and no faults, [p99 was 6 to 22 s](../../decisions/323-other-loops-when-cpu-is-short.md). Among 49 liars [a cycle waited 55 s](../../reviews/checks-of-the-first-fixes.md#at-150-validators). With all 150 on one machine, an independent test of ordinary faults saw a p99 of 113 s. The same faults on 150 machines gave 8.5 s.

The simulator shows the case with liars. Seven validators use nine tenths of their processors, and the longest cycle takes 2.4 s. When two of them withhold parcels, it takes 10.5 s. With spare CPU such liars add under half a second.

```sh
tidewater-lab measure standard withhold-parcels --validators 7 --seconds 20 --rate 20000 --fault-at-s 2 --ordering-slowdown 160 --seeds 0..3
```

## The cause

A slow round makes more work. Liars' budgets are counted in seconds, and not in what the processors can spare: in those runs 0.8 transactions were ordered and dropped for each that committed. On real processes the slow path and the API also grow as rounds slow down. The simulator has no API, so it shows only a part.

## What was tried

[Slower standbys](../../decisions/320-standbys-wait-for-a-busy-committee.md), [three other loops](../../decisions/323-other-loops-when-cpu-is-short.md) and [fewer packets](../../decisions/520-fewer-packets.md) each cut one loop. Shedding the API's work under lag, and budgets that shrink with lag, are untried.

## The test

`short_of_cpu::liars_keep_no_cycle_waiting_over_six_seconds`, in `crates/sim`, is expected to fail. The slide with no liars has shown only on real processes, and has no test.
