# What a net costs

**State:** in force
**Area:** ledger
**Decision:** A `net` is a stretch by itself, and runs once on one thread, on a copy of the accounts that it can reach. It weighs 16 for each trade and posting.
**Cost:** The rules of a `settle` are written a second time. On a ledger whose every account has its own funder and meters, a `net` costs up to four times its weight, and a `settle` far more.

## The problem
A unit of weight stands for 15 ns, and a height's weight bounds how long it can take to execute. Which balances a `net` reads depends on what they hold, so the parallel
executor cannot guess it. And a hostile venue chooses both the trades and, within its quota, the ledger.

## The worst cases
`cargo run --release -p tidewater-executor --example net_costs` gives CPU nanoseconds for each unit of weight, from a batch's bytes to the state root. Each net has
32,768 postings of the fewest bytes, and three in four are debits of empty accounts. With *own lines*, each of a million members has a meter, a funder, and a meter on that.

| Members | First try | **With a copy** | As plain `settle`s | 131,072 trades, ms |
| --- | ---: | ---: | ---: | ---: |
| 128 | 7.5 | **5.7** | 5.8 | 161 |
| Scattered over a million | 14 | **11** | 5.5 | 396 |
| 128, own lines | 12 | **2.0** | 14 | 7 |
| 16,384, own lines | 133 | **33** | 125 | 93 |
| Scattered, own lines | 242 | **59** | 152 | 850 |
| The same, in trades of 16,384 postings | 532 | **59** | 540 | 1,202 |
| Scattered, one funder | 183 | **30** | 83 | 753 |
| The same, in trades of 16,384 postings | 265 | **26** | 321 | 709 |

The machine's load was 40 to 165, on 32 cores, and these cases wait on memory, so the figures are rough and high. The first try was in the test profile. Side by side in that
profile, the copy by itself gained 2.7 to 8 times on the last six rows, and nothing on the first two.

**The first try** called the code of `settle` for steps 1 and 5, so that the rules were written once. I expected the heaps to be the cost. It was the profiles: one that differs from
its neighbours is a binary search and three pointers away, and the rules asked for each up to eight times. **The copy** reads each once, 32 at a time so that the trips overlap.

**So a `net` keeps to its weight on plain accounts, and not on scattered ones with meters.** There it is still two to twelve times cheaper for its weight than the same trades as
`settle`s, which the released protocol allows. It gives a hostile venue nothing new, but both are too light.

| Way to close that | Why not yet |
| --- | --- |
| 64 for each posting | A full net would weigh 2.4 MiB, and a parcel holds 1. Ordinary nets, which cost under 3 ns a unit, would be throttled for nothing. |
| A quarter as many trades in a net | 5,000 trades would already be three slices. |
| **Weigh each distinct account,** at about 56 | It is right, since ordinary nets name far fewer accounts than postings. But it needs a parcel of over 1 MiB too. |
| A flatter store of profiles | It would mend `settle` as well. A first step is below. |

### Finding a profile by rank
Each page now has a bitmap of where its runs start, so a population count takes the place of a binary search. These are the ranges of three runs of each, side by side, in the test profile at a
load of about 100. They are in nanoseconds for each unit, and rough.

| Members | `net`, before | **After** | `settle`s, before | **After** |
| --- | ---: | ---: | ---: | ---: |
| Scattered over a million, which has no runs to search | 14–18 | 10–30 | 6–8 | 6–10 |
| 16,384, own lines | 33–105 | 28–50 | 101–215 | 67–143 |
| Scattered, own lines | 76–148 | 62–91 | 190–333 | 151–228 |
| The same, in trades of 16,384 postings | 62–164 | 57–125 | 724–1,304 | 507–710 |
| Scattered, one funder | 48–83 | 32–68 | 98–192 | 61–125 |

It gains a quarter to a third by itself. **The worst `net` still costs four times its weight or more.** I worked through the weight for each distinct account again. At the 112 that these figures ask for, and with
a posting's weight cut to a `settle`'s, an ordinary cycle of 100,000 trades would weigh about 16.5 MB, by arithmetic, and its heaviest slice more than a parcel may. So it would lose [the single commit](123-slices-join-in-the-ledger.md),
and a hostile venue would send `settle`s, which cost it less. A weight that charges for a profile's cost, in both, would have to be known before ordering.

An ordinary trade of `netting` took 215 ns to execute and 50 to hash, where a transaction of `standard` took 152 and 182 (`tidewater-lab exec`, serial, test profile, busy machine).
At 40,000 a second that is 1% of a core, so I did not try to run nets side by side.

### On an idle machine
One run of `net_costs`, in the release profile on an idle 32-core virtual EPYC, in nanoseconds for each unit of 15. The code is no quicker: only the machine differs.

| Members | `net` | As plain `settle`s |
| --- | ---: | ---: |
| Scattered over a million | 8.7 | 5.3 |
| 16,384, own lines | 17 | 44 |
| Scattered, own lines | 37 | 88 |
| The same, in trades of 16,384 postings | **44** | **284** |
| Scattered, one funder | 23 | 51 |

**So the worst `net` costs three times its weight, and the worst `settle` 19 times.** That stays open. A weight three times as high would throttle every ordinary net, and a hostile venue would send `settle`s.

## What it costs a chain that does not net
Timing could not show a few percent on this machine, so these are instructions for each transaction, by `callgrind`. They are of `batch_costs` in the release profile, cut down to a
million accounts and 20 blocks. All but the first row include the council's check for suspensions.

| | Parsing | Executing on one thread | Speculating |
| --- | ---: | ---: | ---: |
| `a7e4c72` | 521 | 721 | 704 |
| Forced inlining of a transaction's view | 541 | 768 | 751 |
| And a first test for a `settle` in that view | 541 | 756 | 722 |
| And no drop of an `Ok`, and old profiles out of line | **541** | **715** | **701** |

I had assumed that a case which is never taken costs nothing. As first built, `tidewater-lab exec` on `standard` ran 8% more instructions in execution, in the test profile: the
view had grown too large to be inlined, and dropping an outcome had become a call. Twenty instructions of parsing remain, which is under 1% of a transaction's whole cost.
Marking the rare branch cold, and inlining the check, gained nothing there.
