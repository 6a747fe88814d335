# Aiming the liars again

**State:** in force
**Area:** tools
**Decision:** Someone with no part in the defences aims each liar at them again after a change of design.
**Cost:** The figures under liars got worse: `split` went from 1,512 to 4,852 ms.

## The problem
The liars were written against vertices that carried batches, and against complaints, a throttle and a
grace that doubled. Parcels, the bench and doubts replaced all those. A liar that is aimed at a defence
that has gone flatters the one that has come: ported as it was, `split` had a p99 of 1,512 ms, and
aimed again 4,852. So someone who had no part in the new defences read their source, and aimed each
liar at what it missed. The defences were then mended, and the liars aimed again, twice.

[The lab's page](../../docs/reference/lab.md) says what each liar does now. This one says why, and what
came of it.

## What the attacks have in common
- **Stay just under a threshold.** It takes 62 doubts of 150 to make a suspect. So a liar deceives the
  same 55 for ever, and is truthful to the 46 nearest, its *confidants*. It needs 50 acknowledgements to
  have a parcel fetched, so a decoy is shown to 49.
- **Spend one liar at a time.** A penalty that stops a liar after two rounds stops 49 of them after
  a hundred. `equivocate`, `burden` and `drag` take turns.
- **Abstain, and one honest vote decides.** If 49 do not vote, an anchor needs all 101 others. It is
  enough to make one far validator fetch for longer than it waits.
- **Rotate the victim.** Budgets and penalties are kept by each validator, so `poison` finds a fresh one
  every time, and with 49 silent the chain waits for whichever is busy.
- **Choose what the rule reads.** A carrier names its parcel's round, and so its age. A sender writes a
  vertex's hints, and so whether it seems to be under repair.

## The figures
All are our own, from the simulator, on a design that was still changing. They are the way to the
final defences and not their result. Each is one run of 31 validators, of which 10 lie from the fifth
second of 20, with seed 0. Times are cycle p99 in ms, and the share of duplicates is in brackets where
it is over 0.25. Bold is over the target: 1,600 ms, or 2,500 for `split`, `equivocate` and the mixes.
**No run broke a promise of safety.**

```sh
tidewater-lab measure NAME --rate 10000
```

| | As first built | After the first mends | After the second |
| --- | --- | --- | --- |
| `standard` | 745 | | 768 |
| `crash` | 1,382 | 1,377 | 1,382 |
| `silent` | 1,411 | | 1,448 |
| `silent-anchor` | 1,320 | | 1,324 |
| `slow` | 1,189 | | 1,178 |
| `equivocate` | **3,056** | 2,439 | 2,349 |
| `withhold` | **2,667** | **1,849** | 939 |
| `censor` | 1,080 | | 1,101 |
| `forge` | **1,897** | 1,596 | 1,430 |
| `flood` | did not finish | | 1,199 |
| `hoard` | **3,061** | **2,077** | **2,102** |
| `burden` | **2,865** | **3,417** | **1,834** |
| `poison` | **1,743** | 1,536 | 1,518 |
| `clique` | 1,358 | 1,216 | 1,193 |
| `drag` | 1,265 | **2,488** | **2,158** |
| `split` | **4,852** | **4,270** | **4,582** |
| `smother` | 1,558 | **3,637 (0.57)** | **2,695 (0.53)** |
| `orphan` | **5,825 (0.41)** | **4,624 (0.55)** | **1,640 (0.40)** |
| `stuff-bytes` | 892 | | 902 |
| `stuff-signatures` | 876 | | 891 |
| `false-parcels` | 1,448 | | **2,248** |
| `withhold-parcels` | 958 | 1,055 | 1,024 |
| `twin-parcels` | 1,275 **(0.50)** | 1,326 **(0.34)** | 1,319 **(0.38)** |
| `endless-parcels` | 1,087 | | 1,080 |
| `false-acks` | 915 | | 944 |
| `slander` | 984 | 996 | 984 |
| `unseat` | **4,736** | **2,900** | **2,163** |
| `liars` | 2,191 | | 1,318 |
| `all-liars` | did not finish | | 1,682 |
| `besieged` | did not finish | | **15,487** |

The liars changed between the columns too, so a column is the worst that we could do to that design.
The seed matters as much as a mend. On seeds 1 to 3, at 4,000 tx/s, the last column has 1,646 to 2,314
for `split`, 1,810 to 3,985 for `unseat`, 1,537 to 2,125 for `drag` and 1,585 to 1,973 for `hoard`.

**31 validators hide whatever depends on bytes**, since a vertex is a fifth of the size and a peer's
share of a budget five times as large. These are shorter runs, at 4,000 or 10,000 tx/s, and those at
100 have `--scaled`.

| | As first built, at 150 | After the first mends, at 100 | After the second, at 100 |
| --- | --- | --- | --- |
| `hoard` | **No receipt for 12 s, to the end** | **2,807** | **2,784** |
| `poison` | **11,260** | **2,938** | |
| `withhold-parcels` | did not finish | **4,258 (0.89)** | **4,341 (0.62)** |
| `split` | | **4,010** | |
| `orphan` | | **4,372** | |
| `twin-parcels` | | 1,318 **(0.74)** | |
| `slander` | | 1,094, at **2.8 times the CPU** | |
| `false-acks`, `endless-parcels` | | 959, 1,156 | |

## What bit
| The hole | Found by | What was done |
| --- | --- | --- |
| A round that needs a fetch outlasts the deadline. If every round does, no slot is decided until `f + 1` anchors have failed. | Six liars at once | The deadline is put off for a vertex under repair, and hidden vertices are sent along. |
| That longer wait could be had for nothing, by a false hint. | `drag` | Hints are tried last. `drag` then got it by a relay that is dropped and yet counts as having come. |
| Five rounds of full vertices from 49 liars are twice what a peer would take from their mule. | `hoard` | Old vertices are bounded by their bytes. |
| Answers that nobody asked for were checked, 800 signatures from each liar. | `poison` | They are dropped, relays are checked a few at a time, and the horizon is 12 rounds. |
| Every parked vertex was tried again at every step. The simulator does not price that; we saw it because the simulator itself crawled. | `flood` | A relay that was not asked for is not parked. |
| Standbys counted acknowledgements that nobody would cite: first those of any author in good standing, and then those of any author who is cited. | `orphan` | They count those in their own history. |
| Only a batch's first four parcels were remembered, so decoys made the honest copy the fifth. | `twin-parcels` | Only parcels that are on course count as copies. |
| A doubt subscribed its author to relays, so a liar that doubted everyone was sent everything by everyone. | `slander` | Open when measured. |
| A parcel that names an old round needs only `n - 2f` acknowledgements at once, and so has one to three honest holders. | `withhold-parcels` | A height takes 1 MiB of those, which did not help. Open when measured. |
| After one decoy, all three standbys carry the batch within 50 ms of each other. | `smother` | Open when measured. |
| A venue asks one more validator at a time, at gaps that double. | `besieged` | Open when measured. |

The 15 s of `besieged` overstates it, since the simulator's venues only ever turn to the next nearest.
The real client also goes afield, and on 31 real processes on a busy machine it had a p99 of 5,842 ms.

What is left of `split` on seed 0 is its onset. We traced it: five of the eight seats were liars', and
undecided slots chained by threes for 15 rounds. After that the bench held no liar.

## What did not
- **Replays and copies.** At 10,000 tx/s the stuffers had three to five times the real load ordered and
  dropped, and the p99 stayed near 900 ms.
- **Invented acknowledgements and endless parcels** cost 31 MB at most at 100 validators, against 7.
- **False doubts** left cycles quicker than under `crash` in the simulator.
- **Memory.** No honest validator took more than 37 MB in any run.
- **Riding the plain deadline.** `slow`, and `drag` before there was a wait for repairs, were milder than
  `crash`.

## Wrong guesses
- That a false doubt could only cost its author, so that relaying by doubts was safe. The attacker said
  so, and then broke it.
- That the 800 ms wait against imports was what made `burden` hurt. With it at 75 ms the longest round
  fell from 1,010 to 471 ms, and the p99 stayed: 2,306 against 2,336, at 4,000 tx/s.
- That the simulator would show what `flood` does. It has an honest validator send 123 Mbit/s, against
  2.8, with no harm to cycles. On 16 real processes on a busy machine the p99 was 3,715 ms, against 1,156.

## Not tried
Liars share no channel, and do not know by how much the waits have grown. None now cuts a link, since an
author without one is doubted by all; the search for attacks still does. None races an honest carrier
with copies of its own parcel.

## Again, at two leaders and one deadline
[Lineups](047-lineups.md) and [common and scarce parcels](046-common-and-scarce.md) changed what there is to
aim at, so an independent reviewer read them cold and aimed the liars once more. The defences were mended
twice meanwhile, and each time the liars followed. All figures are our own, from the simulator. **No run
broke a promise of safety.**

Who leads now matters more than anything else. At 31 validators the liars hold both leading seats on
seed 0, one on seed 3, and none on seed 6. These are cycle p99 and the longest cycle in ms, over 60 s
with the onset, at `ccd7e72`. Bold is over the target: 1,600 and 3,000, or 2,500 and 4,500 for `split`,
`equivocate` and the mixes.

```sh
tidewater-lab measure NAME --scaled --rate 2000 --seconds 62 --fault-at-s 12 --seeds 0
tidewater-lab measure NAME --scaled --rate 6000 --seconds 11 --fault-at-s 3 --validators 100
```

| | Both lead | One | None | At 100, for 9 s |
| --- | --- | --- | --- | --- |
| `equivocate` | **3,860**, 4,250 | **2,646**, 3,296 | 1,282, 1,566 | **3,082**, 3,117 |
| `split` | **3,634**, 4,158 | **2,690**, 3,682 | 1,426, 1,557 | |
| `unseat` | **4,259**, **5,579** | **2,690**, **3,682** | 1,426, 1,557 | **2,803**, **3,196** |
| `smother` | **2,536**, **3,018** | **2,314**, 2,635 | **1,843**, 1,984 | |
| `burden` | **2,597**, **3,246** | 1,541, 1,799 | **1,711**, 2,503 | **2,785**, 2,807 |
| `drag` | **1,817**, 2,020 | 1,400, 1,580 | 1,230, 1,290 | |
| `hoard` | **1,727**, 2,274 | 1,336, 1,763 | 1,300, 1,651 | **1,667**, 1,668 |
| `orphan` | 1,212, 1,315 | **1,691**, 1,766 | **1,672**, 1,750 | |
| `slow` | 1,536, 1,717 | 1,411, 1,517 | 1,251, 1,353 | |
| `withhold` | 1,321, 1,545 | 1,008, 1,144 | 1,173, 1,443 | |
| `withhold-parcels` | 1,040, 1,213 | | | 1,511, 1,608 |

The rest were run on seed 0 alone, and were within their targets: `standard` 725, `crash` 1,102, `silent`
1,443, `false-parcels` 1,399, `endless-parcels` 1,385, `forge` 1,376, `poison` 1,374, `twin-parcels` 1,291,
`silent-anchor` 1,233, the other seven under 1,000, `liars` 1,677, `besieged` 1,792 and `all-liars` 1,980. The
share of duplicates was 0.15 at most. A run at 100 is mostly its onset, and all these rates are low.

Shorter runs on other seeds were worse: `unseat` 3,581 with no liar leading at first, and 0.38 duplicates
under `smother`. Three seeds do not bound anything.

### What bit
[The faults that reading found](047-lineups.md#what-an-independent-review-broke) are told there. These needed a run.

| The hole | Found by | What was done |
| --- | --- | --- |
| An anchor lacked only its author's own last vertex, which lacked a scapegoat's. Only the scapegoat was doubted, so every round that a liar led took 427 ms. | `drag`, 3,347 | Retiring slow leaders was not enough, since it draws again until liars lead. [Now there is one deadline](055-one-deadline.md). |
| All liars sign twins in every round, for the same two camps. One validator doubts an honest peer for a lost packet, so does not wait for it, and cites a convict. The other camp then mends that history at about a round for each round trip. | The search: one rule, and a wait of 11.9 s at 13 validators | **Open**, at 10.7 s. `equivocate` now does this. |
| Mules far from the next leader cite what it lacks. The crew cites that too, and so is asked first, and never answers. The leader signs late, and loses its seat. | `unseat` | **Open.** |
| A leader that has failed keeps its slots in the named rounds, and liars behind it are never judged. | `split`, `unseat` | **Open.** Two such leaders hold up eight rounds. |
| A full vertex is cited if nothing of its author is older, so a quarter of the liars have one fetched in every round. | `burden` | **Open.** |

The search was `attack --validators 13 --seed 1 --means timing,secrecy,parcels,twins`, for 480 trials. Without
twins it found no wait over 2.5 s. Its one rule, with a period of 1, is
`{ who = "all", rounds = [0, 1], when = "always", do = { twin = { nearest = 42 } } }`.

### Wrong guesses
- That twins should be spent one liar at a time. All at once is far worse, and a twin for every peer is milder
  than one for two camps, since nobody can then accept what rests on them.
- That a hoard which fits the share would hurt more than one that does not. The mean p99 of six seeds was 1,471
  against 1,663.
- That the mule should be the leader. With the one deadline it is better to make the leader fetch.
- That serving parcels well, and then stopping, would keep liars first among those asked. It was 1,154 and 1,417
  at 64 validators, against 1,299 and 1,294 for never serving.
- That a late anchor costs its author nothing. The crew's own votes overtook it, and had it suspected.

### Tests that had lost their bite
Many tests name their liars, and with two leaders those no longer anchored. The faulty of the workloads at seven
validators are 0 and 1, and the leaders are 3 and 5. The kept attacks had one leader or none. Those tests stay, and
beside them are ones in which liars hold both seats.

### Not tried
Dragging just under the pace at which leaders retire, which would last for ever and is milder than `drag`. Holding
back certificates until one honest validator can cite them. Any of these liars at 150 validators, or under load on real
processes.

## After the mends
The builder's own figures for `f155741`, by the attacker's command and with its liars: p99 and the longest cycle, in ms. Nobody has
aimed the liars again at this commit.

```sh
tidewater-lab measure NAME --validators 31 --scaled --rate 2000 --seconds 62 --fault-at-s 12 --seeds 0
```

| Liars hold | Both leading seats (seed 0) | One (seed 3) | None (seed 6) | Target |
| --- | --- | --- | --- | --- |
| `equivocate` | 1,066, 1,418 | 1,031, 1,163 | 1,096, 1,296 | 2,500, 4,500 |
| `split` | **2,819**, 3,199 | 2,359, 2,802 | 1,402, 1,533 | 2,500, 4,500 |
| `unseat` | **4,298, 5,553** | **2,359**, 2,802 | 1,402, 1,533 | 1,600, 3,000 |
| `smother` | **2,536, 3,018** | **2,314**, 2,635 | **1,843**, 1,984 | 1,600, 3,000 |
| `burden` | **2,353**, 2,747 | **1,614**, 1,902 | 1,558, 1,726 | 1,600, 3,000 |
| `drag` | **1,817**, 2,020 | 1,400, 1,580 | 1,230, 1,290 | 1,600, 3,000 |
| `hoard` | **1,673**, 2,257 | 1,412, 2,039 | 1,405, 1,790 | 1,600, 3,000 |
| `orphan` | 1,212, 1,315 | **1,691**, 1,766 | **1,672**, 1,750 | 1,600, 3,000 |
| `withhold` | 1,498, 1,798 | 1,010, 1,169 | 1,340, 1,644 | 1,600, 3,000 |

Liars can still unseat an honest leader. They show a vertex to a far validator, cite it themselves, and so take the first turns
to be asked for it, and never answer. Asking a near neighbour that probably holds it is the next thing to try.
