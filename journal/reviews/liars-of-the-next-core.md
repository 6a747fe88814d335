# Liars of the next core

An independent check of `crates/ordering` and its host, by faulty validators in the product's own simulator and lab.
[The lab's page](../../docs/reference/lab.md) says what each does. It took under an hour, most of it to write them, so it is not the hour's attack that the gate asks for.

**No liar halted the core, forked it, shut a venue out or unseated an honest leader.** Two cost more than the design allows for:
[`clog`](../bugs/mempool/unorderable-parcels-delay-the-rest.md), whose figures here are from before its mend, and [`drain`](../bugs/ordering/requests-fill-the-uplink.md), which is open.
At full load a censoring leader also misses its target of 2.6 s.

## How the liars are made

| Option | Verdict |
| --- | --- |
| Rewrite what an honest core sends, as the crate's own tests do | Not built. A rewritten anchor has another digest, so the liar's own core takes its chain for dead and stops leading. |
| Hide inputs from an honest core | Not built. It fetches what it lacks, and cannot be made to pin the least. |
| **Write every vertex and anchor in the core's place** | Chosen. The real validator only follows the chain, and its log gives the state from which `Resume::extend` says what an anchor owes. |

A behaviour is a `Tactic`: a few independent choices, which `medley` draws at random. Liars tell each other which of two twins is which in the last bit of its stamp.

A rider's delay adapts. With a fixed one at 16 validators, 300, 375 and 450 ms gave a p99 of up to 1,450, 1,483 and 1,637 ms, and 550 ms lost the seat.
So it starts at `T/4`, and rises until an eighth of the committee wishes.

`with_leader` is settled before a run's trace begins, because the venues' checks need to know who is faulty. The run checks it again at `at_s`, and does not pass if the lead has moved.
Predicting the lot from the keys was the other way, but one term lost while the processes start would spoil it.

## What they cost

Simulated cycle times in ms, with the onset counted: `tidewater-lab measure NAME --preview core --validators 31 --rate 2000 --seconds 12 --seeds 77`.
That is one seed and a light load, so it ranks the liars and is no test of the targets. "Duplicates" is `duplicate_share`.

| Scenario | p50 | p99 | Duplicates | Peak MB | Leaders replaced |
| --- | ---: | ---: | ---: | ---: | ---: |
| `standard` | 704 | 797 | 0.02 | 5 | 0 |
| `crash+leader` | 922 | 1,521 | 0.11 | 4 | 1 |
| `dark-leader` | 921 | 1,422 | 0.07 | 4 | 1 |

With an honest leader, where `silent` costs what a crash of the others does:

| Scenario | p50 | p99 | Duplicates | Peak MB | Leaders replaced |
| --- | ---: | ---: | ---: | ---: | ---: |
| `silent` | 950 | 1,203 | 0.07 | 4 | 0 |
| `slow` | 875 | 1,011 | 0.01 | 5 | 0 |
| `equivocate` | 915 | 1,062 | 0.01 | 5 | 0 |
| `withhold` | 971 | 1,089 | 0.03 | 5 | 0 |
| `censor` | 744 | 1,004 | 0.16 | 5 | 0 |
| `forge` | 914 | 1,250 | 0.04 | 5 | 0 |
| `flood` | 686 | 766 | 0.01 | 8 | 0 |
| `abstain` | 941 | 1,082 | 0.01 | 5 | 0 |
| `hide` | 1,055 | 1,271 | 0.05 | 8 | 0 |
| `mule` | 1,009 | 1,151 | 0.01 | 9 | 0 |
| `ambush` | 933 | 1,127 | 0.03 | 9 | 0 |
| `hurry` | 722 | 800 | 0.01 | 4 | 0 |
| `drain` | 941 | 1,103 | 0.01 | 6 | 0 |
| `clog` | 958 | 1,203 | 0.07 | 7 | 0 |
| `medley` | 789 | 934 | 0.01 | 7 | 0 |
| `all-liars` | 885 | 1,082 | 0.02 | 7 | 0 |

With a lying leader:

| Scenario | p50 | p99 | Duplicates | Peak MB | Leaders replaced |
| --- | ---: | ---: | ---: | ---: | ---: |
| `lead-ride` | 1,318 | 1,511 | 0.94 | 8 | 0 |
| `lead-twins` | 942 | 1,538 | 0.57 | 14 | 0 |
| `lead-starve` | 1,704 | 2,079 | 1.91 | 12 | 0 |
| `lead-censor` | 1,922 | 2,236 | 2.22 | 9 | 0 |
| `clog+leader` | 1,941 | 2,241 | 2.24 | 10 | 0 |
| `silent-anchor` | 951 | 3,288 | 0.54 | 8 | 2 |
| `lead-stall` | 1,000 | 3,297 | 0.55 | 8 | 2 |
| `lead-cheat` | 1,000 | 4,214 | 0.98 | 10 | 2 |

The last three met two lying leaders in a row. The second added 1.7 s if it stalled, and 2.7 s if it sent invalid anchors, which only the slowest of the timers notices. That is above the "second or two" that was hoped for.

**Under a censoring leader, honest validators carry each transaction about three times,** since standbys give up on their carriers. At 40,000 transactions a second (`--seconds 14 --fault-at-s 2 --seeds 79`) `lead-censor` has a **p99 of 3,068 ms**, with 1.89 duplicates, `lead-starve` 2,088 and `hide` 1,278.

At 64 validators, with `--seconds 9 --fault-at-s 2 --seeds 78`:

| Scenario | p50 | p99 | Duplicates | Peak MB | Leaders replaced |
| --- | ---: | ---: | ---: | ---: | ---: |
| `lead-censor` | 1,946 | 2,228 | 2.68 | 12 | 0 |
| `hurry` | 733 | 816 | 0.03 | 6 | 0 |
| `lead-twins` | 933 | 1,452 | 0.45 | 23 | 0 |
| `lead-starve` | 1,776 | 2,158 | 2.18 | 19 | 0 |

On real processes, with 10 validators on `internet` at 1,000 transactions a second for 15 s, on a busy machine, every run passed. The p99 was 952 ms for `abstain`, 1,047 for `clog`, 1,366 for `all-liars`,
1,483 for `lead-ride` and 2,258 for `lead-censor`. `medley` had 1,792 and one new term, and it was not noted whether the leader that fell was a liar.

## What each does when its rule is switched off

One build had a switch on each rule. The runs are of 10 validators at 200 transactions a second, for 10 s, or 40 s for the riders.

| Behaviour | Rule switched off | p99 with it | Without it |
| --- | --- | ---: | --- |
| `lead-twins` | 11 and 13, with one signer fewer | 1,301 | **A fork** at height 20 |
| `forge` | 15, the signatures in certificates | 1,127 | **An honest validator halts** on a false commit |
| `lead-cheat` | 7, what is owed | 1,455 | Nothing is answered |
| `lead-stall`, `silent-anchor` | 14, every wish | 1,308, 1,219 | Nothing is answered |
| `abstain` | 15, with `f` wishes enough | 1,021 | 24 terms, and nothing is answered |
| `hide`, `withhold` | 8, answering fetches | 1,249, 1,188 | Nothing is answered |
| `hurry` | 3, with `f` enough to pull a round | 850 | An honest validator signs round 2^40 |
| `lead-ride`, `slow+leader` | 14, every wish | 1,496, 1,555 | 2,344 and 2,334, as the delay goes on rising |
| `mule` | 9, whom the leader trusts | 1,026 | 1,076, which shows little |
| `equivocate` | 8, proofs of twins | 1,115 | 1,092, so the rule gained nothing at this size |
| `flood` | The budget for answers | 760 | The same: it never reaches the budget. That led to `drain`. |
| `lead-starve` | 8, answering fetches | 2,253 | 2,236, though the longest wait grows from 2.2 to 2.8 s |

`lead-censor` and `censor` keep to rule 7 by themselves, and `lead-cheat` is the same liar without that care. `ambush` was not tried. The switches were not kept. The tests in `crates/sim/tests/sim/next_liars.rs` notice a leader's lie that has lost its effect.

## Sweeps

`tidewater-lab sim --preview core`, which draws these liars among the usual faults. The first two rows are from before `clog`, so their seeds now draw other liars.

| Validators | Seeds | Violations |
| --- | --- | --- |
| 4 to 13 | 1000..1121 | 2 of `cites_a_quorum`. In the one that was traced, the judge took a vertex that was repeated after a restart for a new one. It now knows them. |
| 4 to 13 | 1121..1290 | 0 |
| 14 to 31 | 5000..5039 | 0 |

## Wrong guesses

- **That hurrying would unseat an honest leader.** At 22, 25 and 28 validators, with the liars' vertices withheld or 400 ms late, and with the leader spared the distant heads, no term ended. Cycles were quicker than under `abstain`: 0.8 to 0.9 s.
- **That starving the furthest would add to censoring.** It adds nothing to the cycle at these sizes and loads.
- **That liars had unseated the leader at 64.** Four behaviours each showed a new term, and so did `standard`: `measure standard --preview core --validators 64 --rate 10000 --seconds 5` loses its first term as it starts, with no liar. At a rate of 2,000 it did not, nor on four seeds with `--seconds 2`, so it is a race, and it breaks no promise. Only that term's first anchor commits. A guess, not confirmed, is that its author gives up on seeing a lower ticket that comes late, after a quorum has voted.

## Not tried

- A leader that has its victims fetch twins for 32 anchors, and withholds one pin so that none is judged. By arithmetic, 11 pins of each of 49 liars in each anchor are 64 MB for a term, and more if an anchor may name more before it is judged.
- A winner of the lot that shows its ticket to only some, and liars that end their own terms early so as to ride a raised `T`.
- The released core's attacks on parcels, such as `withhold-parcels` and `twin-parcels`. They are written with its vertices, so the next core refuses them, though it shares their target.
- Any lying leader at 150 validators, or at full load above 31.
