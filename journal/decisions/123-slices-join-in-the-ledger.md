# A cycle's slices join in the ledger

**State:** partly superseded by [151](151-slices-wait-beside-the-ledger.md)
**Area:** ledger
**Decision:** No batch grows. The ledger nets as one all the chained nets that commit back to back, and coded parcels order such a cycle whole.
**Cost:** What a large cycle settles depends on how it was ordered. With carriers and standbys it is seldom whole, and its p99 still misses the target.

## The problem
[Slices](094-netting-in-one-commit.md#what-it-settles) of about 7,000 trades settled 75% of a cycle of 100,000, where one `net` would settle about 95%. And `netting` had to have a p99 within
10% of `standard`'s, which it missed from 31 validators on.

## Why it was slow
`tidewater-lab measure standard netting --preview core --slowest 4` showed that the new core changes nothing here. All the very slow cycles were of the two largest venues.

- **Chained slices go through one carrier.** At 150 validators it sends 256 KiB to 149 peers, which takes 0.3 s at 1 Gbit/s, for each slice. The p99 wait to be carried was 630 ms, against 15 for `standard`,
  whose batches are spread over a region. At 31 it was about 140, against 20.
- **Later slices then overtake earlier ones,** through standbys, and are dropped and sent again. Between 2% and 25% of trades were dropped, against at most 2% for `standard`.

Mending the second would leave the first, which is the uplink's limit. Only coding spreads one chain over many uplinks, so I left the carriers' queue alone.
That was a wrong guess: [gathering](../set-aside/gathering.md) spreads one over carriers, and settles as much. It came too late for the release.

## The options
| Option | Verdict |
| --- | --- |
| One batch of 8 MiB (the design) | Not built. It passes the bounds of a request, a link's message, a stripe, a parcel and a receipt's frame. Each receipt would show all 100,000 trades. |
| Hold slices in the state until the last comes | Not built. It works with any data plane, but adds 8 MiB a venue to checkpoints, and a height would no longer tell its own movements. |
| The client reorders trades so that each slice is covered | Not built. The order is the venue's priority. |
| **Join slices that commit back to back** | No format or bound changes. If a cycle is split it only settles less. |

## What each part gains
100,000 trades through `submit --net`, among 5,000 Zipf-skewed members who hold their net, of whom 2% have no cash. There are 4 validators on loopback, in the test profile, on an overloaded machine.

| | Runs | Netted in | Settled | The whole command |
| --- | ---: | ---: | ---: | ---: |
| No joining (earlier, on like trades) | 1 | 13 parts | 74.7% | 1.1 s |
| Joining, with carriers | 1 | 5 | 77.7% | 1.3 s |
| Joining, with coded parcels | 3 | 2 or 3 | 81.2 to 83.3% | 0.7 to 0.9 s |
| **And parcels ordered whole** | 3 | **1** | **93.7%** | 0.9 to 1.1 s |

These are each seed's p99 of cycle time in the simulator, in ms, at 40,000 a second on the new core.

| | `standard` | `netting` | Settled | Gross |
| --- | --- | --- | ---: | ---: |
| Carriers, 31 validators, before joining | 843, 732, 723, 730, 752, 725 | 903, 851, 1,901, 806, 984, 1,034 | 86% | 57% |
| Carriers, 150, before joining | 770 | 1,629 | | |
| Coded and whole, 31, twelve runs | 801 to 903, mean 838 | 786 to 946, **mean 866** | **92 to 93%** | 57 to 58% |
| Coded and whole, 150 | 782, 779 | 892 with rounds of 139 ms, and **771** with 113, as `standard` had | 92 to 93% | 57 to 58% |

**A wrong guess.** In the first six coded runs `netting` was up to 13% slower, and I looked for a cause in the load. But its rounds were slow from the first second, at one of three levels, and once even at
100 trades a second. The two workloads have different chain ids, and so draw different leaders. With another chain id `standard` had slow rounds too. At equal rounds they are level:

| Median round, ms | `standard` | `netting` |
| ---: | --- | --- |
| 105 to 107 | 801 to 842 (8 runs) | 786 to 822 (5) |
| 120 | 820 to 903 (4) | 872 to 885 (3) |
| 133 | | 922 to 946 (4) |

## What went wrong
- **I first gave all the draws to the last slice.** A receipt lists at most 32,768, so five slices of funded members made every validator panic. Three readings of the rules agreed, since random
  ledgers are small. I found it by rereading the decoder's limits. Each draw now goes with the first slice that names its account.
- **The books took a balance after each transaction,** and between joined slices that can be negative. They now take it after the last.
- **A test expected two runs of one file to settle the same trades.** With carriers they need not. It now holds each run to the same bound, and a repeated id to the same outcomes.
