# Liars next door

**State:** partly superseded by [076](076-quiet-validators.md)
**Area:** clients
**Decision:** Two of a batch's standbys are drawn by lot from beyond the `f` nearest validators.
**Cost:** No choice of holds met the aims for both the wait and the copies.

[The first escape](014-escaping-a-validator.md) sent each batch to a near validator and three near standbys. That is good
against liars drawn by lot, and useless against `besieged`, where they are the `f` nearest. The client then worked
through its neighbours one at a time, at gaps that doubled. The [internal review](../README.md#reviews) of 4b490fc saw cycles of 17 s, and
first cycles of 3 to 4 s. Every other figure here is our own.

Times are cycle p99 in ms, and *copies* is `duplicate_share`. They come from the simulator, whose venues now run the
client's own ranking and routing in place of an imitation. The protocol was still being mended, so compare figures
only within a table. Each is one run, on seed 0, unless two are given.

## Two standbys that liars cannot be by being near

| Option | |
| --- | --- |
| Learn that the neighbours are bad | Only lateness gives them away. There are 49, and the first cycle counts too. |
| Go to twice as many each time | Finds an honest one in six steps, and floods a chain that is merely slow. |
| Everyone by lot | What the Python package does. Every cycle pays for the distance. |
| The nearest beyond the `f` nearest | A venue one region from the besieged one would draw both from among the liars. |
| **Two by lot from the next `f + 1`** | Chosen. Those span three regions, and the near standbys still come first. |

Only the last was built. Each part has far standbys of its own, since 550 kB needs six round trips on a cold
connection. Liars who aim at one venue can still be its region and 30 of its 50 far validators. It then has only
widening and suspicion, and we have not measured that.

```sh
tidewater-lab measure standard crash censor orphan besieged --rate 20000
```

| 31 validators | `standard` | `crash` | `censor` | `orphan` | `besieged` |
| --- | --- | --- | --- | --- | --- |
| Three near: 200, 300, 400 | 768 | 1,387 | 1,114 | 4,640; copies 0.55 | **15,487** |
| Two near and two far: 80, 160, 240, 320 | 766 | 1,383 | 866 | 4,547; copies 0.33 | **2,047** |

`orphan` was then a fault of the validators, which took a lost parcel for safe.

## A part is one batch

At 200 Mbit/s, 64 kB takes 380 ms to reach 149 peers. So a part now closes at 16 kB, and a large cycle uses every near
validator that is not suspected.

**I guessed that holds could then be very short**, since a parcel reaches its neighbours in milliseconds. It does, if
the carrier's uplink is idle. At 200 Mbit/s it is often still sending the last one. With a first hold of 80, lengthening
the far holds or the wait for acknowledgements left copies at 0.031.

```sh
tidewater-lab measure standard --validators 100 --scaled --uplink-mbit 200 --seconds 8
tidewater-lab measure besieged --rate 8000 --seconds 30 --fault-at-s 4 --seeds 0..2
```

| Holds, set in `Escape::default` | 200 Mbit/s | Its copies | `besieged` | Its last 15 s |
| --- | --- | --- | --- | --- |
| As before, with parts of 64 kB | 1,000 | 0.005 | | |
| 80, 160, 240, 320 | 858 | 0.039 | 1,479 and 1,389 | 1,351 and 1,351 |
| 120, 200, 280, 360 | 881 | 0.015 | | |
| 160, 200, 240, 320 | 872 | 0.026 | 1,692 and 1,622 | 1,411 and 1,588 |
| **160, 220, 280, 340** | 891 | 0.010 | 1,534 and 1,620 | 1,530 and 1,573 |
| 200, 260, 320, 380 | 858 | 0.003 | | |

The last column needed a line added to the simulator. **No row was shown to meet both aims**, 0.02 for copies and 1,500 for the
last 15 s, and the runs are short and noisy. We chose the side of fewer copies, since copies are load, and are made
when the chain can least afford it.

A hold also allows for the way from the recipient before it, less the time that its own copy takes to arrive. That
subtraction took copies from 0.031 to 0.039 in the second row, for about 110 ms off a far standby's hold. And all
holds stretch once the usual answer takes over a second, which is reasoned and was not measured apart.

With the validators mended, and the chosen holds, at `--rate 8000 --seconds 30 --fault-at-s 10`:

| 31 validators | `standard` | `crash` | `censor` | `orphan` | `besieged` |
| --- | --- | --- | --- | --- | --- |
| p99 | 754 | 1,146 | 892 | 1,497 | 1,482 |
| Copies | 0.000 | 0.004 | 0.005 | 0.040 | 0.018 |

## On real processes

These are all the runs: 31 validators on `internet` at 8,000 a second, on a machine of 32 cores that was **shared and
overloaded**. They show that the escape works, and cannot show whether a target is met. Rows with the same letter ran
side by side. C and D have the mended validators.

| | | Holds | Load average | p50 / p99 / max | Last 15 s | Copies |
| --- | --- | --- | --- | --- | --- | --- |
| A | `besieged` | as before | 95 | 1,442 / 6,494 / 7,010 | 6,742 | 0.02 |
| A | `besieged` | 80, 160, 240, 320 | 94 | 1,481 / 2,935 / 3,337 | 2,507 | 0.13 |
| B | `standard` | as before | 133 | 1,445 / 2,218 / 2,713 | 2,251 | 0.19 |
| B | `standard` | 80, 160, 240, 320 | 133 | 1,436 / 2,465 / 2,731 | 2,192 | 0.15 |
| B | `standard` | 150, 250, 350, 450 | 133 | 1,411 / 2,525 / 2,774 | 2,441 | 0.10 |
| C | `besieged` | 160, 220, 280, 340 | 65 | 1,071 / 2,558 / 3,140 | 1,838 | 0.03 |
| D | `standard` | 160, 200, 240, 320 | 135 | 1,470 / 2,408 / 2,608 | 2,514 | 0.08 |
| D | `censor` | the same | 142 | 1,500 / 2,477 / 2,963 | 2,495 | 0.10 |
| D | `orphan` | the same | 142 | 1,997 / 3,719 / 4,265 | 3,700 | 0.34 |

## The first cycle

A client used to wait until it had measured every validator, and one that did not answer cost it 2 s. It now starts when
four have answered, who are the nearest, and counts the unmeasured as far.

```sh
cargo run --example first_cycle target/debug/tidewater 31
```

That times a new client, the journal's check on `f + 1` validators, and 1,000 transactions, from each of eight regions
of `internet`. At a load average of 77 it took 905 to 1,382 ms, and 945 to 1,412 with one validator stopped. At 150, on
a quiet machine, it took 828 to 1,168. We did not time the Python package.
