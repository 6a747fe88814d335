# The timers follow from one round trip

**State:** in force
**Area:** operations
**Decision:** `round_trip_ms` lengthens, in proportion, the 18 timers that wait on the network. Up to 300 ms nothing changes, and a timer's own key still overrides it.
**Cost:** One more key, since the 33 others must go on loading. It is less to learn, and has not been shown to be quicker.

## The problem

`config.toml` explained 33 timers, and told an operator on a far network to begin by doubling 20 of them by hand.

## The options

| Option | Result |
| --- | --- |
| Scale all 33 | Thirteen concern CPUs, disks, DNS or how long a penalty lasts. |
| Scale downwards too | At 10 ms, `round_ms` would be 11, below `min_round_ms`. `link_silence_ms` would be 133, below one keep-alive. The wait that notices an old backup would be 67 ms, and one dial can take 600. |
| Measure the round trip, and set nothing | Liars could then choose an honest validator's timeouts. |
| Warn of the old keys, as the review proposed | They are the only way to mend one bad timer, so they are not deprecated. The log already lists them at a start. |
| Scale the 20 that the file marked | See below. |
| **Scale 18 of those, upwards only** | Chosen. |

## Measured

Seven validators ran `standard` at 500 transactions a second for 40 s. The network was `world` with every round trip four times as
long, so up to 1,236 ms. The machine was overloaded with other work. The first two rows alternated, and the third ran after them.

```sh
tidewater-lab generate standard far --validators 7 --accounts 20000 --rate 500 --seconds 40 --network far.csv
tidewater-lab run far --out out --node-set timers.round_trip_ms=1236
```

| Timers | Cycles' p50, ms | p99, ms | Duplicates for each transaction |
| --- | --- | --- | --- |
| The defaults | 2,628, 2,617, 2,551 | 3,564, 4,057, 3,441 | 0.26, 0.20, 0.29 |
| 20 scaled | 2,598, 2,915, 3,138 | 3,425, 4,041, 4,094 | 0.62, 0.59, 0.69 |
| 18 scaled | 2,563, 2,553, 2,529 | 3,454, 3,302, 3,447 | 0.20, 0.26, 0.28 |

Every line was answered in every run. The third row set the other two back by their own keys.

**The wrong guess was the file's own advice.** It marked `standby_round_ms` and `acks_within_ms` as timers to lengthen. But a standby's
clock runs for at most `standby_round_ms` in a round, which is how it already slows on a far network. Raising that makes the clock
quicker, while the venue's holds stay the same, so standbys copy sooner. Those two no longer follow the round trip.

With no faults, the defaults do about as well at four times their round trip as the derived timers do. No run had faults or liars, and
none went beyond 1,236 ms. The limit of 3,000 ms is a guess, which catches a slip of the pen.
