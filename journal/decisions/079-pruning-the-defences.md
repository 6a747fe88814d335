# Pruning the defences, and why 40 remain

**State:** in force
**Area:** ordering
**Decision:** A defence stays only if a test fails without it.
**Cost:** 40 remained, where the target was 30.

## The problem
The review of `68054f5` counted 44 mechanisms against liars and overload, and 137 tuning numbers, and said that nobody could tell which were needed. We set out to
reach 30 and 90, and to name for each mechanism something that fails without it. **Each now has a test that fails without it, but we missed both counts.**

| | `4b490fc` | `68054f5` | Before this work | After it | Target |
| --- | --- | --- | --- | --- | --- |
| Numbers, by `journal/measurements/scripts/count_numbers.py COMMIT` | 90 | 140 | 121 | **107** | 90 |
| Numbers, by the review | 90 | 137 | | | |
| Mechanisms | about 21 | 44 | 41 | **40** | 30 |

The review listed neither what it counted nor which of the protocol's constants, so the script takes all that concern vertices, parcels and leaders, and gets three more. Its counts of mechanisms are
its own. Ours has a row for each piece of code that can be switched off alone. [The table](../../docs/design/protocol.md) had 29 rows before, but only because some joined two or three mechanisms and five had none.

## How we judged
`journal/measurements/scripts/switch_off_defences.py` adds a switch to each mechanism. Unless it says otherwise, a figure here is a cycle's p99 in ms, in the simulator, as the mean of its seeds:
```sh
OFF=spread tidewater-lab measure withhold --validators 31 --scaled --rate 1000 --fault-at-s 4 --seconds 14 --seeds 0..4
tidewater-lab sim --validators 4..=16 --seeds 0..1000
```
"Late" is the p99 of the run's last part. The figures with switches are from a draft of `0fe98e8`, where the script had two more switches: for escalation, and for the 32 critical rounds alone.

## What went
**Escalation and probation.** A peer that was accused again within `f` seconds was accused for 40 s and not 10. That was meant for liars that hide again as soon as they are forgiven,
but it also held a second lost packet against an honest peer. Runs that are long enough for several repeats show little for it:

| Whole run / late | With | Without |
| --- | --- | --- |
| `withhold`, 60 s, 3 seeds | 1,603 / 982 | 1,603 / 987 |
| `split`, the same | 2,306 / 1,193 | 2,306 / 1,209 |
| `burden`, the same | 1,809 / 1,259 | 1,806 / **1,418** |
| `burden` at 100 validators, 45 s, 1 seed | 1,852 / 1,621 | 1,805 / 1,568 |

So it may cost 160 ms late in one attack at 31 validators, and we saw no cost at 100. Its two numbers went with it.

**Twelve more numbers,** each because another already said the same or implied it:

| Gone | In its place | What changed at the defaults |
| --- | --- | --- |
| The timers `repeat` and `history_within` | `answer_within` | Nothing |
| Separate allowances for serving vertices and parcels | `serving`, which each still has to itself | Nothing |
| The horizon for parcels, and how far behind is "behind" | The horizon for vertices | Nothing |
| The most heights in one request | How far behind is "far behind" | Nothing |
| The largest parcel in bytes, and the weight of a backlog | The heaviest parcel | Nothing |
| When rounds begin to slow down | The most uncertified heights | Nothing |
| A multiplier that shuffled long answers | A hash, as for fetches | The order |
| A debtor's light parcel, 32 KiB | The narrowest window | 64 KiB |
| A carrier's burst, 6 rounds | A quarter of a parcel's life, which already capped it | 7 rounds |

| | Before: `f40243a` | After: that, with the changes of `89e4ab4` to `90f2103` |
| --- | --- | --- |
| `standard`, `crash`, `dark`, `dark-regions` | 725, 1,142, 1,228, 1,336 | The same on every seed |
| `split`, `unseat`, `withhold`, `burden` | 2,819, 2,853, 1,508, 1,663 | The same on every seed |
| `liars`, `all-liars` | 1,283, 1,361 | 1,284, 1,371 |
| `standard` and `pests` at 8,000 tx/s, 2 seeds | 730, 736 | The same |
| `stuff-bytes` and `endless-parcels` at 100 validators, 12 s, 1 seed | 798, 1,465 | The same |
| Seeds of the sweep that fail, of 1,000 | 0 | 0 |

## What we tried to remove, and put back
| Removal | What it showed |
| --- | --- |
| Sending everyone a parent that two peers lack, and its three numbers | `withhold` 1,747 → 2,108, `burden` 1,965 → 2,467, `split` 2,643 → 3,305 |
| The 32 rounds of critical vertices after a narrow vote | `split`, late: 1,293 → 1,496 |
| The same, with "while the last vote was narrow" in their place | No change in `measure`. But seed 881 at 14 validators, which loses 1% of its packets, then waited longer than its bound. |
| Forgetting times of arrival after 8 rounds, and not at collection | No change in `measure`. Hoarders were then accused for old vertices, and seed 350 at 16 validators went from 98% of its bound to over it. |
| Waiting 8 rounds for a peer's accusation after a fetch, and not the 6 that an accusation counts | No change in `measure`, but fewer vertices were sent along. We blamed it for seed 881, wrongly, and did not try it again alone. |
| Taking two limits on memory in catching up from the number of requests | Two tests of those limits failed, and we had no measure of how fast catching up would then be. |

One seed is weak evidence: any change reshuffles a run, and a seed that is near its bound can fall either way. We put those two back because a number less is not worth a failing seed.

## Those that remain on little evidence
Two mechanisms had no test that failed without them, and none of six liars that use twins showed a clear need for either: the end of the excuse for twins, and serving only vouched-for history.
Both are steps in [the argument for the bound](../../docs/design/protocol.md), so each now has a direct test. No liar of ours presses them hard enough.

Three more have a direct test and no scenario:
- **Reading a debtor's light parcels** and **dating parcels ahead** were each added for one seed of [a long sweep](053-meeting-the-bounds.md). Those seeds, 202578 at 16 validators and 20821 at 9, now pass without them, but the plans that seeds draw have changed since.
  With both off, and the review and all critical vertices too, the sweep failed one more seed, 350 at 16 validators. It passed with any one of the four off. A thousand seeds are too few to call them useless.
- **The review at round 64** changed no figure of `standard` at 19 sizes from 4 to 150 validators. We guess that the first height already drops far leaders, as not present. That would not hold where validators start
  seconds apart, as real ones do, and we did not measure it there. Removing it also changes the protocol's version. It is the first that we would try again.

## Why not 30 and 90
About half of the 40 are plain limits on memory, bytes or work, one for each thing that a peer or a venue can send. Fewer would need one budget that pays for everything, which
is a new design and no deletion. Of the 107 numbers, six are only names: five are worked out from others, and `waits` holds five that are counted too. We could have reached the count by writing more of them as unnamed factors, and that would only have hidden them.
