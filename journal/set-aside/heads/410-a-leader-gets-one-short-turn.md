# A dead or lying leader gets one short turn

This is about [heads](../heads.md), which are not in the product.

**State:** set aside
**Area:** ordering
**Decision:** Votes stay prompt, and need no history. A spoilt round costs one wait, all validators change leader together, and the successor is one that has just been tried. The last `f` strikes and every conviction outlast an epoch.
**Cost:** `hollow` as both primaries is slower than under the rules before heads. Leaders send a few more messages in slow rounds, and each vertex goes twice to the next leader.

## The problem
[Heads](../heads.md) cured liars beside honest leaders, and were worse than the rules before them when leaders died or lied. We traced five bad runs, a line for each round:

```sh
tidewater-lab measure usurp --with-leader --rate 300 --scaled --seconds 13 --fault-at-s 9 --seeds 8801 --trace   # and crash, hollow, withhold, split
```

| Run | p99, ms | Where the time went |
| --- | ---: | --- |
| `crash` | 1,899 | One survivor lacked a dead backup's last vertex, so the votes split 20 to 1 and the round waited for a judge. The second dead primary was then awaited for 510 ms. |
| `usurp` | 4,078 | Six rounds took over 500 ms each, since every spoilt round earned the next a longer wait. One primary's line had three liars, while the other's backup was honest and idle. |
| `withhold` | 3,314 | Ten validators blamed a backup, one short of passing it over. They stopped waiting for it and the rest did not, which split its next round for nothing. |
| `split` | 2,668 | Twelve slow rounds, and then the same split as the leaders were replaced. |
| `hollow` | 1,863 | Two claims awaited in vain, and four rounds until both judges had committed. |

**The floor.** With `f` liars silent, one honest vote for a leader makes its round undecidable until three rounds later, and a liar can always get one at the last moment.
So the first lying primary costs one wait and three rounds, which is 0.7 s, and each lying leader after it one wait and one round. Nothing tells a liar from an honest validator before it leads.

## What each change gains
Each figure is the mean p99 in ms at 31 validators, from switches in one build. Primaries are faulty unless it says otherwise.

```sh
tidewater-lab measure NAME --with-leader --rate 300 --scaled --fault-at-s 2 --seconds 4 --seeds 0..6   # crashes: at 3 s, and 0..8
```

| Each by itself | `usurp` | `withhold` |
| --- | ---: | ---: |
| The rules before heads | 4,865 | 2,402 |
| Heads as they were | 2,452 | 2,048 |
| The longer wait shrinks by what we have just waited | 2,065 | 1,789 |
| Our own blame ends no wait | 2,452 | 2,092 |
| No wait for a claim once `f + 1` have signed without it | 2,452 | 2,048 |
| All three | 2,064 | 1,801 |

Only the first shows in these seeds. The second ends the split in the traces above, and deletes a rule. The third bounds how far liars can hold one voter behind the rest, on which the first relies.
The first went by the time since two rounds ago when it was measured. It now goes by the time past the last quorum, so that slow machines keep the longer wait.

| One after another | `crash` | `dark-regions` |
| --- | ---: | ---: |
| The rules before heads | 1,230 | 1,459 |
| Heads with the three changes above | 1,479 | 1,484 |
| A leader that has not signed for 170 ms passes on its would-be vote, and a silent one is not awaited | 1,326 | 1,326 |
| An anchor's voters are asked for its parents, after 170 ms | 1,218 | 1,331 |
| The same after 40 ms | 1,162 | 1,314 |
| **Only the nearest voter is asked, after 20 ms, and sends one share at most** | 1,180 | 1,300 |

| Later, each by itself | Gain |
| --- | --- |
| The wait for an anchor's history runs from when it came, and not from our vote | `hollow` 1,988 to 1,747, and `insider` 2,666 to 2,167 |
| After a primary and its backup come the other primary and its backup | Over 20 seeds `usurp` 2,217 to 2,110, and `withhold` 2,040 to 1,947. The longest cycles fell from 3,277 and 3,036 to 2,968 and 2,508. |
| A carrier blames leaders that leave its parcel to be seconded | `narrow` and `crowd` kept the p99 at 2.0 and 2.4 s for as long as they liked. They are now replaced after about 2.5 s, and the p99 of that run is 1.9 s. |
| The next leader gets a second copy of each vertex | With honest leaders at 64, `usurp-dangling` 1,410 to 1,329 and `usurp` 1,398 to 1,281. The longest cycle fell from 2,013 to 1,415. One lost packet had left a leader to cite a liar's unrootable vertex. |

An independent test found three more ways, which are mended. `purge` had one validator pass a primary over alone, and so blame every backup. A pardon at `f + 1` gave liars their rounds back for one honest failure, and stalled seven validators for 10 s.
And a leader set of one had no backup, so `sim --validators 10 --seeds 10256 --rigour full` missed its bound.

## Strikes that last
Counting strikes is not enough, since liars can have every honest leader struck once, and would then be first in line. The ordering state therefore lists the last `f`, and vacancies go to the rest.

The list does not go into the hand-over, whose format old chains and the independent check share. Each validator remembers it, with its evidence of twins, and says that such a leader has failed when it joins a later leader set. `f + 1` voices strike it anew.
Evidence is on disk, but the list is in memory. So an old epoch's strike is lost if fewer than `f + 1` validators have run since, which gives that leader one more turn.
A conviction bars only from leading. A convict is cited again after a few minutes, since an honest validator that ran from an old image can sign twins.

## What failed
- **Voting only for whole anchors** ([the patch](votes-for-whole-anchors.patch)), or for one that `f + 1` vote for. It takes `hollow` from 1,990 to 1,406, where the old rules take 1,426.
  But we wrote `surprise` against it, in which one more liar in each round shows its vertex to the leader alone. With *honest* leaders that went from 1,410 to 2,226, `feed` from 1,380 to 2,022 and `flicker` from 1,532 to 2,544.
  Those need no leader and last for ever, while `hollow` needs the primaries and happens once. A voter sees the same in both until the leader answers, a round trip later. So no rule for votes gets both.
  A rule that votes promptly once a leader has answered would pass today's `hollow`, and no liar that answers once first. We did not build it.
- **No longer wait at all.** `usurp` gained nothing more, and with honest leaders `feed` went from 1,380 to 1,536 and `flicker` from 1,532 to 1,651.
- **Asking any voters** let a lying leader show one of them a hoard, and have everyone fetch it there. Two tests of bounded history caught that.
- **Timing a backup's history from when it came.** Nobody fetches it until it has votes, so `crash` went from 1,162 to 1,253. Only the due leader is timed so.
- **Blaming leaders whenever a parcel lacked a quorum of cited acknowledgements** also hit the honest successor, at 8 of 21 validators. It now takes less than a majority.

**Weighed, and not built.** Sidelining both primaries when one fails gains nothing, since the second's round is voted on as the first's failure shows. A judge two rounds on needs voters to be locked by their claims, which gives liars a new way to split a round.
Vetting backups by their lateness lets `f` liars and one lost packet strike an honest one. The first wait for a dead primary stays: those who lack its half-sent anchor need that long to see the others' votes.

## What is left
- A lying leader can try digests for the draw of the line for vacancies, once in 1,024 rounds and at a change of epoch. With the whole leader set lying, the longest cycle under `usurp` stays within 1.5 s for each liar, which `each_lying_leader_in_a_row…` holds.
- The slowest cycles at the onset of a crash are now those whose carrier and first standbys all died, and those that went to far carriers in slow start.

## All liars, before and after
*Before* is `a1618bbc`, and *heads* is `d2ec7db8`, which also has offers and the other work of that day. Nothing was tuned on these seeds.
Each cell is the mean p99, the longest cycle and the longest gap between heights, in seconds. A dash is a liar that the old build lacks.

```sh
scripts/compare_liars.py results before=A heads=B --validators 31 --seeds 9100..9102   # and 64 with 9110..9111
```

The liars that both builds have, as primaries, had twice as many seeds: `9100..9104`, and `9110..9112` at 64.

| Workload | Primaries | 31, before | 31, heads | 64, before | 64, heads |
| --- | --- | --- | --- | --- | --- |
| `standard` | honest | 0.78 / 0.8 / 0.2 | 0.66 / 0.7 / 0.2 | 0.72 / 0.7 / 0.2 | 0.62 / 0.7 / 0.2 |
| `crash` | honest | 1.04 / 1.1 / 0.2 | 0.97 / 1.1 / 0.2 | 1.05 / 1.2 / 0.2 | 0.87 / 0.9 / 0.2 |
| `dark-regions` | honest | 1.06 / 1.1 / 0.2 | 0.89 / 1.1 / 0.2 | 1.16 / 1.3 / 0.2 | 0.98 / 1.0 / 0.2 |
| `spoil` | honest | 3.30 / 3.5 / 1.7 | 1.16 / 1.3 / 0.2 | 3.02 / 3.1 / 1.6 | 1.11 / 1.1 / 0.2 |
| `seesaw` | honest | 1.17 / 1.3 / 0.2 | 1.07 / 1.1 / 0.2 | 2.11 / 2.1 / 1.3 | 1.13 / 1.2 / 0.2 |
| `cordon` | honest | 0.86 / 0.9 / 0.2 | 1.05 / 1.2 / 0.5 | 0.87 / 0.9 / 0.2 | 0.91 / 1.0 / 0.4 |
| `split` | honest | 2.14 / 2.4 / 1.2 | 1.30 / 1.5 / 0.7 | 2.39 / 2.4 / 1.6 | 1.28 / 1.4 / 0.7 |
| `withhold` | honest | 1.65 / 2.0 / 0.5 | 0.83 / 0.9 / 0.3 | 1.37 / 1.4 / 0.3 | 0.87 / 0.9 / 0.2 |
| `hollow` | honest | 1.17 / 1.3 / 0.2 | 1.00 / 1.1 / 0.2 | 1.40 / 1.5 / 0.8 | 1.38 / 1.4 / 0.7 |
| `usurp` | honest | 1.22 / 1.3 / 0.2 | 1.51 / 1.6 / 0.8 | 1.24 / 1.4 / 0.2 | 1.57 / 1.8 / 0.7 |
| `usurp-dangling` | honest | 1.31 / 1.5 / 0.3 | 1.46 / 1.6 / 0.7 | 1.34 / 1.4 / 0.2 | 1.47 / 1.5 / 0.7 |
| `all-liars` | honest | 1.04 / 1.2 / 0.3 | 0.94 / 1.1 / 0.2 | 1.36 / 1.6 / 0.3 | 1.27 / 1.4 / 0.5 |
| `feed` | honest | - | 1.44 / 1.8 / 0.8 | - | 1.19 / 1.3 / 0.2 |
| `sidestep` | honest | - | 1.16 / 1.3 / 0.2 | - | 1.30 / 1.4 / 0.7 |
| `hurry` | honest | - | 1.54 / 1.8 / 0.6 | - | 1.32 / 1.4 / 0.6 |
| `flicker` | honest | - | 1.54 / 1.6 / 0.8 | - | 1.14 / 1.3 / 0.2 |
| `surprise` | honest | - | 1.22 / 1.4 / 0.3 | - | 1.20 / 1.3 / 0.2 |
| `narrow` | honest | - | 1.02 / 1.2 / 0.5 | - | 0.92 / 1.1 / 0.4 |
| `insider` | honest | - | 1.19 / 1.3 / 0.2 | - | 1.13 / 1.2 / 0.2 |
| `purge` | honest | - | 1.12 / 1.3 / 0.4 | - | 0.98 / 1.0 / 0.4 |
| `crowd` | honest | - | 1.17 / 1.5 / 0.4 | - | 1.06 / 1.1 / 0.4 |
| `motley` | honest | - | 1.45 / 1.6 / 0.6 | - | 1.20 / 1.2 / 0.6 |
| `crash` | faulty | 1.26 / 1.4 / 0.5 | 1.08 / 1.2 / 0.3 | 1.18 / 1.4 / 0.4 | 1.09 / 1.2 / 0.3 |
| `dark-regions` | faulty | 1.32 / 1.6 / 0.5 | 1.13 / 1.4 / 0.4 | 1.29 / 1.4 / 0.3 | 1.27 / 1.4 / 0.3 |
| `spoil` | faulty | 3.14 / 3.4 / 1.7 | 1.44 / 2.2 / 1.2 | 3.05 / 3.3 / 1.7 | 1.21 / 1.3 / 0.2 |
| `seesaw` | faulty | 2.26 / 3.3 / 2.2 | 1.48 / 1.9 / 0.7 | 2.70 / 3.0 / 1.8 | 1.19 / 1.2 / 0.2 |
| `cordon` | faulty | 7.66 / 13.7 / 12.8 (cut off) | 1.32 / 1.8 / 0.8 | 7.00 / 10.5 / 5.5 | 1.42 / 1.8 / 0.8 |
| `split` | faulty | 2.96 / 3.6 / 1.6 | 1.99 / 2.3 / 1.3 | 2.44 / 2.9 / 1.1 | 1.89 / 2.2 / 0.9 |
| `withhold` | faulty | 2.08 / 2.7 / 1.5 | 2.00 / 2.5 / 1.8 | 1.70 / 2.1 / 1.0 | 2.09 / 2.5 / 1.8 |
| `hollow` | faulty | 1.24 / 1.4 / 0.4 | 1.82 / 2.3 / 1.5 | 1.35 / 1.5 / 0.8 | 1.61 / 1.7 / 0.9 |
| `usurp` | faulty | 6.59 / 10.8 / 7.6 | 2.34 / 3.0 / 2.2 | 5.40 / 6.0 / 4.0 | 2.63 / 3.4 / 2.5 |
| `usurp-dangling` | faulty | 6.06 / 10.9 / 7.7 | 2.10 / 2.5 / 1.7 | 8.80 / 13.6 / 12.6 | 2.36 / 2.5 / 1.7 |
| `all-liars` | faulty | 1.34 / 1.8 / 0.7 | 1.29 / 1.6 / 1.0 | 1.69 / 2.0 / 0.9 | 1.30 / 1.7 / 0.6 |
| `feed` | faulty | - | 1.87 / 2.2 / 1.0 | - | 1.74 / 1.8 / 0.5 |
| `sidestep` | faulty | - | 2.15 / 2.3 / 1.0 | - | 2.90 / 3.1 / 2.1 |
| `hurry` | faulty | - | 3.03 / 3.7 / 2.0 | - | 2.51 / 2.6 / 0.9 |
| `flicker` | faulty | - | 1.82 / 2.0 / 1.0 | - | 1.99 / 2.0 / 0.9 |
| `surprise` | faulty | - | 1.63 / 1.8 / 0.9 | - | 1.33 / 1.5 / 0.4 |
| `narrow` | faulty | - | 1.82 / 1.9 / 0.6 | - | 1.80 / 1.9 / 0.2 |
| `insider` | faulty | - | 2.09 / 2.3 / 1.5 | - | 2.19 / 2.3 / 1.5 |
| `purge` | faulty | - | 1.07 / 1.3 / 0.2 | - | 0.95 / 1.0 / 0.2 |
| `crowd` | faulty | - | 1.89 / 2.1 / 0.5 | - | 2.27 / 2.3 / 0.6 |
| `motley` | faulty | - | 1.75 / 2.2 / 1.3 | - | 1.97 / 2.0 / 1.2 |

**Still worse than before:** `hollow` as primaries, for the reason above, and `withhold` as primaries at 64. Its anchors reach two validators, whose votes leave the round to a judge.
With honest leaders `usurp` is 0.3 s worse, `usurp-dangling` 0.15, and `cordon` 0.2 at 31. Their gaps of 0.5 to 0.8 s look like offers that waited for a judge, which we did not trace.

**Over their targets:** with honest leaders `usurp`, and at 31 `hurry` and `flicker`, by up to 0.07 s. As primaries `hurry` (3.03 and 2.51), and at 64 `sidestep` (2.90) and `usurp` (2.63). No simulated cycle took 4 s.

## On 150 processes
One virtual AMD EPYC of 32 cores ran the two release builds in turn, with unordered cycles. Each cell is a cycle's p99 and the longest cycle, in seconds. Every run passed the lab's checks.

```sh
tidewater-lab generate usurp w --validators 150 --network internet --seconds 17 --seed 9201
sed -i 's/"venue":/"ordered":false,"venue":/' w/trace.jsonl && tidewater-lab run w --out o
```

| Seed | 9201, before | heads | 9202, before | heads | 9203, before | heads |
| --- | --- | --- | --- | --- | --- | --- |
| `standard` | 1.03 / 1.1 | 0.96 / 1.0 | 1.04 / 1.1 | 0.79 / 0.9 | 0.93 / 1.0 | 0.93 / 1.0 |
| `spoil --without-leader` | 7.05 / 7.2 | 2.27 / 2.4 | 4.51 / 4.6 | 1.45 / 1.6 | 4.65 / 5.3 | 1.66 / 1.7 |
| `crash --with-leader` | 1.62 / 1.7 | 1.34 / 1.4 | 1.97 / 2.0 | 1.55 / 1.9 | 1.62 / 2.1 | **1.83** / 1.9 |
| `usurp` | 3.34 / 3.8 | **4.32** / 4.7 | 8.27 / 8.3 | 3.64 / 3.8 | 7.98 / 8.1 | 4.42 / 4.6 |
| The cores waited for their host, s | 85 | 22 | 11 | 1 | 1 | 1 |

**`usurp` misses its 2.5 s here, and its 4 s for any cycle.** Heights stood still for 2.6 to 3.4 s, where the simulator gives up to 2.5. One crash stalled for 1.3 s, which looks like a round left to a judge.
None of these runs was traced, and none had a machine for each validator.
