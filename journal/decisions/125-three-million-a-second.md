# Towards three million a second, on four validators of two cores

**State:** in force
**Area:** ledger
**Decision:** A checkpoint keeps an undo log, packets are sealed with AES-GCM, the API keeps the last second's heights, and the limits that bound the rate follow from `uplink_mbit`.
**Cost:** Links change keys. Up to 14 MiB more memory, or 86 with an uplink of 4 Gbit/s.

## The problem
[A study of the hardware's limits](../reviews/findings/roofline.md) found the chain stopped at 1.5 million tx/s, and falling to 1 million when offered 3. A transaction cost 495 ns, where the floor is 118.
The targets were 3 million with a p99 of 2 s, 90% of that when offered 6, and 250 ns.

## What each change gains by itself
A quiet machine of 32 cores, with the next core and coded parcels. Every answer was checked. [One build had each old way behind a variable](../designs/rate_trials_1.patch), and the first two rows took turns.

```sh
tidewater-lab generate standard w --validators 4 --network none --rate 3000000 --seconds 15 --preview core,parcels --seed S
scripts/rate_run.py target/release w 2 --tls --node-set fast_signatures=false
```

| | Seeds | Committed, millions a second | Cycle p99, s | Execution's thread, ns | Ordering's, ns |
| --- | --- | --- | --- | --- | --- |
| Every old way | 9100 to 9102 | 1.14, 1.11, 1.60 | 28, 33, 21 | 549, 581, 489 | 235, 255, 246 |
| **Every change** | The same | **2.72, 2.84, 3.06** | 4.0, 6.1, 3.8 | 255, 266, 248 | 226, 244, 216 |
| All but the undo log | 9100 | 0.95 | 29 | 599 | 264 |
| All but AES-GCM | 9101 | 2.45 | 16 | 282 | 268 |
| All but 128 MiB for decoded batches | 9100 | 2.75 | 3.6 | 279 | 222 |
| All but early writes, and larger quotas and queues | 9101 | 2.88 | 5.0 | 249 | 227 |

- **The undo log is nearly all of it.** A log that grows as large as its shard becomes a copy, so a snapshot at most doubles the balances.
- **AES-GCM** saves 24 ns. We had chosen ChaCha20 so as never to change keys. But a packet's number can decide its key, which takes no message.
- **Decoding once** saves 24 ns and no time, for 90 MB. Liars could fill that memory at any rate, so it was cut to 8 MiB for each Gbit/s of uplink, up to 32. At 3 million, most batches are still decoded twice.
- **Writing large parcels before the round's sync, and a longer queue for execution,** gained nothing, and were dropped.
- **No new setting declares a rate.** Coded parcels already pace themselves by `uplink_mbit`. A venue's quota of work now follows it too. That quota binds only a venue that hands one validator over 700,000 tx/s.

## Where the time goes
Shares of 17,000 samples in the 45 busiest functions, on seed 9102 with every change. A transaction took 560 to 670 ns on all threads, so **250 is missed.**

| | Share | Its limit |
| --- | ---: | --- |
| Executing | 27% | Eight times its floor. [The executor](011-execution.md) is a matter apart. |
| Hashing: the state, the body and the pieces | 19% | At its floor |
| Decoding to check, and again to execute | 13% | Near what one decoder of varints can do |
| Decoding heights that are read back from the disk | 10% | See below. |
| Reed–Solomon's fixed cost for each stripe | 4% | A decoder for few pieces would save it. |
| The cipher, 5%, signatures, 3%, checkpoints, 3% | 11% | |
| Copies and the kernel | The rest | |

The floor of 118 is for one of 150 validators. One of four also takes half of every byte from the venues, and sends that three times.

**Opening packets and parcels on other threads was not built.** The ordering thread takes 0.68 of a core at this rate, and all threads together 1.7 of the 2. So it would gain nothing here. With more cores that thread allows 4.4 million, and at 1 Gbit/s the uplinks allow 3.6.

**The p99 is the largest venue's cycle,** of about 2 million transactions. The others take 2.4 million a second of the 3.5 that two cores give, so by arithmetic it needs 1.8 s at best.

## Overload, and the latest heights
Offered 6 million for 9 s, that build committed 1.96, and the API's workers took 413 ns a transaction, where 10 is usual.
The API kept 2 MiB of heights in memory, which at this rate is one. A request that missed a height decoded all of it from the disk, at its venue's cost, and so missed the next ones too.
It now keeps the last 16, within 16 MiB for each Gbit/s of uplink.

[A second build](../designs/rate_trials_2.patch) had everything as it now is. These took turns at 3 million, on seeds 9200 to 9202.

| | Committed, millions a second | Cycle p99, s | The API's workers, ns |
| --- | --- | --- | --- |
| 2 MiB of heights | 2.61, 2.32, 2.80 | 9.6, 10.2, 5.7 | 78, 71, 33 |
| **The last 16** | **2.67, 2.77, 2.71** | 6.6, 4.4, 8.5 | 8, 9, 3 or less |

That saves the CPU, but its gain in rate and wait is within the noise. **So all three targets are missed.** Offered 6 million, it committed 2.04, with the workers at 130 ns.
We had guessed that they were the whole of that fall. The rest has not been traced.
