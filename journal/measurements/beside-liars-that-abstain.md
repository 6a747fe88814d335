# Beside liars that abstain

These are the runs behind four changes: [no slow path for abstentions](../decisions/740-no-slow-path-for-abstentions.md) (*quiet*), [the reserve](../decisions/741-a-reserve-for-the-last-votes.md), and [more *spreads* and prompt *copies*](../decisions/742-hidden-and-lost-votes.md).
[The table from 150 machines](three-slow-cases-on-many-machines.md) came first. No run is left out, but one of a trial build that panicked as it began.

The variants were switches in one build. [One patch](../set-aside/waits-for-votes-trials.patch) has the first trials, on the commit "Record where the time goes in three slow cases".
[Another](../set-aside/abstention-switches.patch) switches each change off, on "Cite a suspect before the parcel that needs it has lapsed". It also has two harder cases:

- *Aimed:* each liar falls silent after its strike, so that the rest stay citable and keep striking.
- *Slow syncs:* one validator in eleven takes 40 to 200 ms over 9% of its writes, and up to 450 ms over 1%.

## 150 machines
There is one run of each, on different hosts, and the second still had the allowance for lag. **The gain is small, and the target is far off.**

| | Before | After |
| --- | ---: | ---: |
| p50 / p99, ms | 2,544 / 5,277 | 2,222 / 4,260 |
| A round, ms | 399 | 411 |
| Signed to sent, each round's slowest, ms | 147 | 173 |
| Syncs a second | 20.7 | 9.5 |

In the second, four machines ended 70% of the time spent waiting past a quorum. Their hosts were starved: one of them was 220 to 540 ms late in most rounds even before the liars began.
Rounds that wait for those outlast the timeout, so the reserve stays empty, and late validators still start the slow path. `crash` was not run beside it.

## 150 processes on one machine
A virtual AMD EPYC of 32 cores ran nothing else, and the variants took turns on each seed. It is short of CPU under this attack. Every run passed its checks.

```sh
tidewater-lab generate spoil w --network internet --without-leader --private --accounts 2000000 --seconds 24 --seed SEED
tidewater-lab run w --out o
```

| p50 / p99 / longest, ms | Seed 13110 | 13111 | 13112 | Sent, kB/s |
| --- | --- | --- | --- | --- |
| Before | 2,961 / 5,707 / 6,086 | 3,270 / 5,541 / 6,247 | 2,949 / 5,081 / 5,401 | 3,392 to 3,677 |
| **All four** | 1,468 / 2,037 / 2,185 | 1,441 / 2,222 / 2,717 | 1,289 / 1,740 / 2,284 | 1,878 to 2,174 |
| And an allowance for lag | 1,415 / 2,295 / 2,449 | 1,337 / 1,944 / 2,026 | 1,420 / 2,623 / 2,743 | 1,899 to 2,081 |
| Cores waited for the host, s | 6.0 | 0.9 | 0.8 | |

CPU fell from 5.8 to 6.3 µs a transaction to 4.5 to 4.7. The largest validator had 313 to 327 MB in all of them.

An earlier series, on another such machine, also took two older decisions out:

| p50 / p99 / longest, ms | Seed 13100 | 13101 | 13102 | Sent, kB/s |
| --- | --- | --- | --- | --- |
| Before | 3,623 / 6,782 / 8,035 | 3,863 / 7,968 / 8,538 | 3,719 / 6,666 / 7,347 | 3,167 to 3,271 |
| Before, with copies whatever the lag, as without [520](../decisions/520-fewer-packets.md) | 4,646 / 8,468 / 13,209 | 4,739 / 10,543 / 16,116 | 5,252 / 10,851 / 13,338 | 4,576 to 4,854 |
| Before, with waits that grow by 340 ms, as before [588](../decisions/588-the-wait-never-falls.md) | 3,720 / 7,429 / 8,185 | 3,484 / 7,128 / 7,828 | 3,022 / 5,524 / 6,259 | 3,131 to 3,484 |
| Quiet, reserve and spreads, but no prompt copies | 3,107 / 5,682 / 7,308 | 1,551 / 2,261 / 3,592 | 2,803 / 6,435 / 10,054 | 1,955 to 3,374 |
| Cores waited for the host, s | 31.5 | 8.5 | 8.2 | |

- **Decision 520 gains here,** in all three pairs, so it stays. Its part about the clock's answers was not taken out.
- **The step of 588 shows no clear cost.** The larger step was better in two pairs, by 11 and 17%, and worse in one, by 10%. Only the step was changed back, and not the fall in lockstep.
- Without prompt copies two runs of three stayed slow. We did not trace them, and the two series differ in other changes too.

## 64 processes on a busy machine
These had 16 cores beside other work, with `--accounts 200000 --rate 5000 --private`. The first three ran on `world` for 30 s, at a load of about 70.

| | p50 / p99, ms | A round, ms | Syncs a second | Signed to sent, each round's slowest, ms |
| --- | --- | ---: | ---: | ---: |
| Before | 1,236 / 2,318 | 240 | 19.9 | 37 |
| Quiet | 970 / 1,263 | 178 | 5.6 | 21 |
| An early form of all four | 954 / 1,230 | 174 | 5.8 | 19 |

Nine more ran on `internet`, while other work took the load from about 60 to 170. Each seed ran from left to right, and nearly every run was slower than the one before, whatever its variant.
**The changes did worse in them.** The rising load hides whether they are to blame. In that build the prompt copies ignored the lag.

| p99, ms | Before | Quiet | All four |
| --- | ---: | ---: | ---: |
| Seed 13201 | 2,220 | 5,470 | 4,752 |
| 13202 | 5,429 | 8,727 | 11,441 |
| 13203 | 13,234 | 8,987 | 17,951 |

## Each change, simulated
```sh
tidewater-lab measure spoil --without-leader --validators 64 --rate 300 --scaled --seconds 10 --fault-at-s 2 --seeds 1..4
```

Each cell is the mean p50 and p99 in ms, and the slots that were decided indirectly. Each row adds to the one above.

| | `spoil` | Aimed | Aimed, with slow syncs |
| --- | --- | --- | --- |
| Before | 1,062 / 1,601; 3 | 1,179 / 2,110; 9 | 1,606 / 2,608; 21 |
| Quiet | 975 / 1,247; 1 | 1,179 / 2,110; 9 | 1,606 / 2,608; 21 |
| Reserve | | 1,163 / 1,651; 0 | 1,473 / 2,552; 10 |
| Spreads | | 993 / 1,284; 0 | 1,285 / 1,879; 2 |
| Copies | 971 / 1,213; 0 | 999 / 1,287; 0 | 1,310 / 1,938; 2 |
| `crash`, two seeds | | | 1,226 / 1,700; 0 |

## Other liars
These have 31 validators, `--seconds 18 --fault-at-s 9` and seeds 100 to 102. *After* had the early form of the reserve, in which two rounds share two timeouts. The last column has the reserve as it is.

| Mean p99, ms | Primaries | Before | After | As it is |
| --- | --- | ---: | ---: | ---: |
| `standard` | | 771 | 771 | |
| `crash` | Faulty | 1,225 | 1,225 | |
| `spoil` | Honest | 1,621 | 1,337 | |
| `spoil` | Faulty | 1,807 | 1,515 | |
| `bait` | Honest | 1,359 | 1,361 | |
| `bait-heirs` | Honest | 1,288 | 1,318 | |
| `hush` | Honest | 1,353 | 1,382 | |
| `frame` | Honest | 1,187 | 1,186 | |
| `split` | Faulty | 2,605 | 2,559 | 2,527 |
| `withhold` | Faulty | 2,231 | 1,639 | |
| `hollow` | Faulty | 1,351 | 1,275 | |
| `usurp` | Faulty | 2,335 | 2,049 | 2,073 |
| `usurp-dangling` | Faulty | 2,061 | 2,090 | **2,350** |
| `cordon` | Faulty | 1,713 | 1,713 | 1,713 |
| `slow` | Faulty | 1,581 | 1,581 | |
| `all-liars` | Faulty | 1,242 | 1,242 | |

We traced one of the two worse seeds of `usurp-dangling`. Its first rounds were as long with the reserve as without, and one later fetch made the difference. So we ran seeds 103 to 109, for 14 s, without prompt copies:

| p99, ms | Before | After |
| --- | --- | --- |
| `usurp` | 1,928; 3,763; 2,463; 2,177; 3,239; 1,967; 1,890 | 1,890; 2,447; 2,498; 2,270; 3,231; 1,956; 1,892 |
| `usurp-dangling` | 1,847; 2,551; 2,426; 2,166; 3,819; 1,957; 1,966 | 1,838; 3,161; 2,429; 2,169; 3,082; 1,957; 1,965 |

An independent test, of five other seeds at 31, found three liars slightly worse: `veto` at 1,693 for 1,567, `withhold` at 2,159 for 2,005, and `bait-heirs` at 1,497 for 1,394. Its builds differed in other changes too.

## What stands in the way of 1.5 s
- **`crash` is the floor.** Liars that abstain make every honest validator necessary, so each round waits for the slowest machine. On 150 machines `crash` took 1.5 s by itself.
- **Starved machines make every round late,** and lateness still starts the slow path. A longer delay for that, while only votes are lacking, was not tried. A lying leader could use it.
- **One undecided slot sets a run's p99,** since it holds up a second's cycles. A late anchor, or a vote that is later than the reserve, still makes one.
- **`usurp` is unchanged.** Each lying leader spoils a slot before it can be refused. Its stall of 4.3 s on 150 machines was not traced.
