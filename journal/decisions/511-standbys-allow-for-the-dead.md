# Standbys allow for the dead

**State:** in force
**Area:** mempool
**Decision:** A standby goes on waiting while the parcel in which it first saw a batch would be common among those who have signed since its first acknowledgement.
**Cost:** Liars that all stop signing can keep a standby waiting until they sign again, or a height shows them absent and orders the parcel.

## The problem
A parcel is common when all but `f` of those present hold it, and a standby took *present* from the last height. That shows a crash about eight rounds late, and a new epoch begins with everyone present.
With 49 down a parcel then needed all 101 survivors within 450 ms. One lost packet on a long link takes longer, so standbys copied it, and then copied the copies, while the first was ordered in good time.

```sh
tidewater-lab measure crash --validators 150 --seconds 5 --fault-at-s 3 --seeds 1 --trace
```

In that run copies were 0.57 of all that committed, and they went on for 1.8 s after the crash. [On 150 machines](../measurements/where-the-time-goes.md#the-second-question) they were 0.40 of a whole run of `epochs-crash`.

## The options
| Option | Verdict |
| --- | --- |
| Wait for any parcel that is ready, though scarce | Liars can use up the room for scarce parcels. Not built. |
| Count only those who are linked, or have signed in the last two rounds | Liars can be present through others, or always three rounds late. They could then hold a batch for the parcel's life. Not built. |
| **Count those who have signed in a later round than its first acknowledgement** | Chosen. That round is fixed, so a liar that stays out of the count soon stops being present. |

The standby looks again in every round, and a watcher as often, since the liars may come back.

**A hole in the first version,** which an independent test found by reading: it excused any parcel of the batch. Liars that sign three rounds late could then have sent a fresh one in each round, and held the batch for ever.
Among 31 validators they held one for 6.8 s and more, where it had taken 0.9 to 1.1. The figures below are of that version. The two in bold were run again after the mend, and came out the same.
The second version knew the first parcel by its time, which ten parcels in one step share, and waited 1.5 to 2.3 s. Now it is known by its slot.

## What it gains
It removes load, and **shortens a wait only where that load matters.** Each figure is the mean over the seeds. These runs are short, so the p99 is about the longest cycle.
The first two rows have this change alone. The rest are fresh seeds, and also have [510](510-carriers-first.md). Those marked † also had [a change that was then dropped](../measurements/what-policy-can-cut.md#the-onset).

| Scenario, validators, seeds | Copies for each commit | Sent, Mbit/s | p99, ms |
| --- | --- | --- | --- |
| `crash`, 31, 0 to 7 | 0.09 → 0.04 | 3.4 → 3.3 | 1,170 → 1,164 |
| `epochs-crash`, 64, 5100 | 0.85 → 0.14 | 21.7 → 15.8 | 1,903 → 1,948 |
| `crash`, 64, 5100 to 5102 | 0.15 → 0.04 | 11.0 → 10.2 | 1,367 → 1,330 |
| `dark`, the same | 0.11 → 0.04 | 10.6 → 10.1 | 1,392 → 1,406 |
| `dark-regions`, the same | 0.16 → 0.04 | 10.9 → 10.0 | 1,411 → 1,424 |
| `epochs-crash`, the same | **0.72 → 0.21** | 20.2 → 16.1 | 1,923 → 1,905 |
| `crash`, 150, the same seeds | **0.27 → 0.03** | 16.2 → 13.9 | 1,232; 1,282; 1,483 → 1,192; 1,341; 1,217 |
| `crash`, 31, busy, 5200 to 5202 † | 0.09 → 0.04 | 8.9 → 8.5 | 1,335 → 1,254 |
| `epochs-crash`, the same † | 0.36 → 0.35 | 13.5 → 13.4 | 2,873; 2,367; 3,526 → 3,308; 2,077; 3,770 |

```sh
tidewater-lab measure crash --validators 31 --rate 12000 --seconds 4 --fault-at-s 3 --seeds 0..8
tidewater-lab measure NAME --validators N --seconds 6 --fault-at-s 3 --seeds 5100..5103   # epochs-crash: --seconds 8 --fault-at-s 2
tidewater-lab measure NAME --validators 31 --seconds 7 --fault-at-s 3 --ordering-slowdown 30 --uplink-mbit 300 --seeds 5200..5203   # busy
```

**A wrong guess:** we expected the busy `epochs-crash` to gain most. [Its time goes elsewhere.](../measurements/what-policy-can-cut.md#a-change-of-epoch)

## Liars
The mean p99 at 31 validators, with both decisions †. The command had `--rate 12000 --fault-at-s 2`, and `--seconds 6 --seeds 5200..5203` or `--seconds 5 --seeds 5210..5218`.

| | `withhold` | `hollow` | `censor` | `spoil` | `usurp` |
| --- | --- | --- | --- | --- | --- |
| Three seeds | 2,063 → 2,194 | 1,352 → 1,376 | 1,081 → 1,049 | 3,474 → 3,890 | 3,062 → 2,199 |
| Eight more | 1,605 → 1,645 | | | 3,319 → 3,204 | |

One seed differs from the next by more than any of these. `withhold` is 4% worse over its eleven, which so few cannot tell from nothing. Its copies fell from 0.10 to 0.02 on the eight.
No liar of the lab aims at this rule, so these runs could not have shown the hole. Nor did our own test, whose liars sent only one parcel.
