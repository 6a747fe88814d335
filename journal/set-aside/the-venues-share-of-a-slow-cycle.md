# The venue's share of a slow cycle

**The problem.** On [real machines](../measurements/a-machine-for-each-validator.md), `dark-regions`, `besieged`, `smother` and `crash` missed their
targets, and we had not shown why. A cycle's wait has two halves. Until an honest validator has *carried* all of it, the time is the venue's and its
standbys'. After that it is the consensus's. We split the slowest cycles in that way, and tried six changes to the first half.

All figures are our own, from the simulator, in ms. Each is one run. All but the last table are from before the commit rule gained its late certificates. Read the
time until carried and not the total: the consensus's half moves by hundreds of ms between two runs that differ in anything.

```sh
ROUTING=LETTERS tidewater-lab measure NAME --validators 100 --scaled --rate 26000 --seconds 14 --fault-at-s 3 --seeds S --slowest 8
```

## Where the time went

At 34ef07c, seed 0:

| | Cycle p99 | Until carried, p99 | From an honest carrier to its receipt, p99 | What the slowest cycles waited for |
| --- | ---: | ---: | ---: | --- |
| `standard` | 738 | 11 | 734 | Rounds |
| `crash` | 1,086 | 11 | 1,050 | Rounds |
| `dark-regions` | 1,335 | 320 | 1,086 | An upload to another region in slow start, 265, and the receipt's way back, 90 to 130. At the onset, a far standby, 570 to 670. |
| `besieged` | 1,931 | 1,129 | 1,118 | In Ireland, all five recipients were liars, so the part waited until it was overdue. In California, four were. |
| `drag` | 1,755 | 214 | 1,752 | Rounds |
| `smother` | 2,233 | 779 | 1,741 | The rounds of `drag`, and before those a standby's wait of two of them for a decoy's acknowledgements |

**`crash` is all the consensus's.** We had suspected the standbys' copies. At 31 validators, on seed 1, `--tuning acks_within=900` took the duplicate share
from 0.13 to none, and p99 from 1,207 to 1,210. They could still cost something where 150 validators share one machine's processors, which we did not test.

**The simulator flattered `dark-regions`.** It gave each request a connection of its own. But the parts of a cycle stand by for each other's carriers, and went
out in order, so a carrier got its own part behind two copies of others. In slow start that is a round trip more. The simulator now queues requests on a connection.

## What we tried

The trials are in 74e2ac3, each behind a letter of the variable `ROUTING`.

| Letter | Change | |
| --- | --- | --- |
| not `o` | Every carrier is sent its part before any standby | Kept |
| `r` | When the near recipients are down, their replacement does not wait behind a far standby | Kept |
| `w` | The two far standbys are two fifths of the ranking apart, which is more than `f`, and not one fifth | Kept |
| `a` | The second far standby waits a round trip behind the first, and no step | Kept |
| `t` | One near standby and three far ones | Removed in ab3db43 |
| `m` | A venue remembers who really carried its parts, and stays with those | Removed |
| `n`, `g` | Nobody is suspected for a late answer; or suspects are ranked by how late | Removed |

| p99 / until carried / duplicate share | Letters | Seed 0 | Seed 1 |
| --- | --- | --- | --- |
| `dark-regions` | `o` | 1,409 / 442 / 0.04 | |
| | none | 1,326 / 341 / 0.06 | |
| | **`r`** | **1,222 / 274 / 0.03** | |
| | `r`, with `--warm-uploads` | 1,242 / 202 / 0.05 | |
| `besieged` | `w`, or `wr` | 1,703 / 661 / 0.01 | 1,742 / 741 / 0.06 |
| | **`wa`, or `war`** | **1,622 / 531 / 0.04** | **1,595 / 610 / 0.04** |
| | `wta` | 1,825 / 569 / 0.09 | |
| | `wam` | 1,540 / 443 / 0.02 | |
| `smother` | `wr` | 2,081 / 764 / 0.28 | 3,780 / 802 / 0.32 |
| | **`wa`, or `war`** | **2,246 / 759 / 0.31** | **2,022 / 730 / 0.22** |
| | `wta`, or `wtr` | 2,484 / 825 / 0.20 | 2,089 / 906 / 0.20 |
| | `wam` | 1,953 / 744 / 0.18 | |
| | `wan` | 2,441 / 763 / 0.43 | |
| | `wag` | 2,377 / 758 / 0.30 | |

Over the last half of the run, `dark-regions` went from 1,369 to 1,163, and with warm uploads to 1,085. The 3,780 is one long wait for a height.

**Memory does not move the tail.** `m` is a best case, since the simulator tells the venue who carried. It lowers the duplicates, but the time until carried falls by only 88 ms
under `besieged` and 15 under `smother`. The slowest hundredth of the cycles are those that first meet a liar, and liars that behave until they are chosen make every cycle such a one. A real venue would
also need a proof. Receipts do not name the carrier, and on a standby's word alone a liar could frame every near validator and be chosen itself.

**A second carrier at once, while cycles are slow, was not built.** With a third lying, both carriers are honest for four parts in nine, so the duplicate share
would be 0.44. The limit is 0.25.

**Suspicion earns its place.** We had meant to delete it, but without it `smother` has 0.43 duplicates and not 0.31.

**Three far standbys** give fewer duplicates under `smother`, but only because that liar shows its decoy to the nearest. They are 70 to 180 ms slower, so we kept two of each.

## The result

At a98cf81, which has the four changes and also late certificates, on seed 0 and then seed 1:

| | Cycle p99 | Until carried, p99 | From an honest carrier to its receipt, p99 | Duplicate share |
| --- | ---: | ---: | ---: | ---: |
| `standard` | 732 | 11 | 728 | 0.01 |
| `crash` | 1,068 | 11 | 1,065 | 0.06 |
| `dark-regions` | 1,416, 1,426 | 246, 276 | 1,378, 1,327 | 0.05, 0.06 |
| `besieged` | 1,773, 1,802 | 567, 613 | 1,277, 1,221 | 0.04, 0.03 |
| `drag` | 2,013 | 348 | 1,837 | 0.04 |
| `smother` | 2,223, 2,073 | 780, 730 | 1,743, 1,416 | 0.34, 0.23 |

The venue's half is as in the trials. The consensus's half of `dark-regions` is about 270 ms longer than it was there.

## What is left

- **`smother` cannot reach 1,600 from this side.** An honest carrier's batch alone took 1,350 to 1,780. The decoy adds two slow rounds, because only
  acknowledgements tell a parcel that everyone has from one that half the honest have. Asking a sample of validators cannot: `f` liars who deny a true parcel look like
  the `f + 1` honest who never saw a decoy.
- **Its duplicate share is often over the limit of 0.25:** 0.22 to 0.34 here, and 0.26 before. Every standby that saw the decoy carries when its wait ends, since none dares to wait again
  for a later parcel, which may be another decoy.
- **Under `besieged`** the nearest honest validator is 110 ms or more away, and uploading to it costs one and a half of that in slow start.
