# Other loops when CPU is short

**State:** in force
**Area:** mempool
**Decision:** While the committee lags, health checks and fetches of late heights wait longer, and a carrier that wakes late sends more at each wake-up. Late parcels are still fetched at once.
**Cost:** Under lag, a venue finds a dark validator up to 1 s later, a height is fetched up to 2 s later, and a vertex may queue behind 48 ms of parcels.

## The problem
**A wrong guess** was that [ending the standbys' copies](320-standbys-wait-for-a-busy-committee.md) would end the collapse, as it did in the simulator. These are 150 real processes on one machine, with `standard` for 34 s and seeds 7400 to 7402.

| On 20 cores | p50 / p99, ms | Copies for each commit |
| --- | --- | --- |
| `cac8b751` | 7,969 / 18,917; 7,316 / 14,544; 7,000 / 14,984 | 0.68 to 0.75 |
| With the slower clock | 6,966 / 15,640; 7,737 / 14,733; 5,925 / 12,816 | 0.04 to 0.07 |
| `cac8b751` with `--standbys 0 --step-ms 2000` | 7,032 / 15,868 | 0.08 |

On 25, 23 and 21 cores of a noisy host, p99 fell from 19.0, 20.4 and 26.5 s to 7.8, 14.1 and 21.8. Each validator still sent 3,500 kB/s, where a healthy one sends 1,700.
On all 32 cores `censor` took 915 / 1,403 before, and 902 / 1,315 after.

The simulator charges nothing for the API, and has neither the links' pacer nor a thread that wakes late. Profiles and counts of messages showed three more loops.

1. **Sweeps.** One late health check makes a venue check every validator, and under lag one always is. The API's quiet thread and the venues took about a fifth of the CPU in profiles at 31 and 64 validators. Not all of that was sweeps.
2. **The pacer** let out 6 ms of the uplink at each wake-up. A thread that woke every 40 ms therefore used a seventh of it, and its parcels were late.
3. **Heights.** A validator that lacked one parcel fetched the whole height as soon as others had it, and so did one with no height for 600 ms.

## The options
- A check's slack grows by eight times the answers' median lateness, and one that was only late starts no second sweep. In a model of 150, a venue then makes at most 500 checks in 20 s, where sweeps allow 1,700.
- The pacer's queue grows by the time that the uplink stood idle (`pace`).
- A height is fetched later by eight times the lag (`held`).
- The same for a parcel (`fetch`). **Set aside.**
- The same for accusing an author of being late (`accuse`). **Dropped:** with processors 60 times slower, `withhold` went from 2.2, 5.4 and 2.7 s to 3.1, 3.9 and 4.1.

These are 46 real validators on three cores of a very busy machine, offered 40,000 tx/s for 16 s with `uplink_mbit = 300`, two runs each. All were beyond their capacity, and their share of those cores varied twofold, so only the bytes mean anything.

| Fetched by the mean validator, MB | Parcels | Heights |
| --- | ---: | ---: |
| None of the three | 1.6; 0.2 | 2.1; 4.1 |
| `pace` | 0.2; 2.2 | 1.4; 1.3 |
| `pace`, `fetch` and `held` | 0; 0.1 | 0; 0 |

But liars that withhold parcels gain from `fetch`. This is p99 in ms, of `measure withhold-parcels --seeds 0..2 --seconds 8 --rate 20000 --fault-at-s 2 --ordering-slowdown 50`:

| Neither | `held` | `fetch` | Both |
| ---: | ---: | ---: | ---: |
| 5,092; 4,599 | 4,676; 4,758 | **9,508; 10,455** | 6,739; 6,295 |

At 150 on 23 cores of a quicker machine nothing collapsed, so that showed no more than that none does harm. With the first change, p99 was 1,573. It was 1,313 with `pace`, 1,251 with `fetch` and `held`,
1,454 with all, and 1,135 with all and `max_bulk_ms = 30`. Each is one run, and `cac8b751` was not run there.

## The result
**The target, a p99 of 2.5 s where the old program takes over 5, was met in one run of three.** The two took turns on 21 cores of an idle EPYC, whose cores waited under 0.5 s for their host.
The second has all other changes of that day too, and its cycles are ordered. We did not search for the most cores on which the first takes over 5 s, which are probably more than 21.

```sh
tidewater-lab generate standard w --validators 150 --network internet --seconds 30 --seed SEED
taskset -c 0-20 tidewater-lab run w --out o --patience-s 20
```

| Seed | `cac8b751`: p50 / p99, ms | Copies | Sent, kB/s | `a7d631b7`: p50 / p99, ms | Copies | Sent, kB/s |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| 7441 | 5,946 / 13,479 | 0.48 | 4,942 | 1,109 / **1,950** | 0.02 | 1,868 |
| 7442 | 7,263 / 16,543 | 0.57 | 4,446 | 3,560 / **8,662** | 0.10 | 4,050 |
| 7443 | 5,616 / 11,849 | 0.57 | 4,064 | 2,829 / **6,169** | 0.05 | 3,505 |

Every line was answered, and no promise was broken. The two slow runs still sent twice a healthy run's bytes, at 2.3 rounds a second, so some loop remains. Their messages were not counted.
The suspects are fetches of late parcels, and the slow path. A later change, `95475b19`, keeps full vertices off the slow path, and has not been run so.

## What is left
- Once rounds take about a second the chain enters lockstep, and the slow path's words were up to a fifth of the bytes above.
- A parcel that comes after its slot was ordered is dropped unread, and fetched.
- A request that comes long after its batch committed reads the whole height from the log.
