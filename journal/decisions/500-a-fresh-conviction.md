# A vote that rests on a fresh convict is still cited

**State:** in force
**Area:** ordering
**Decision:** For two rounds after a conviction, a validator still cites another's vertex that rests on the convict, if it needs that vertex for a vote or a quorum. It lists the convict only after that.
**Cost:** The excuse for twins lasts two rounds longer, so by count liars can once have 30 MB of twins made public where it was 15. `seesaw` and lying leaders cost what they did.

## The problem
On 150 machines a cycle's p99 was 1.0 s healthy and 6.7 s under `spoil`. The bytes and the commit rule were frozen, so only a validator's own policy could change.

The 101 honest validators can form every quorum alone, but only with all 101. So the liars abstain, and need delay just one honest vote. This is one strike, at one validator of 31, from `measure spoil --without-leader --validators 31 --rate 300 --scaled --seconds 14 --fault-at-s 4 --seeds 1 --trace`:

| Time, s | |
| ---: | --- |
| 4.68 | It signs round 40. One honest validator, the *mule*, cites there a liar's vertex that nobody else has. |
| 4.82 | It begins to fetch. |
| 4.89 | The liar's proof against itself comes. The mule's vote now rests on a convict, and may not be cited. |
| 4.94 | It holds that vote, and begins the slow path. |
| 5.02 | Its wait of 340 ms runs out. It signs with no certificate, so the slot of round 39 stays undecided. |
| 5.28 | It refuses that slot's honest leader, and at 5.47 the other primary. |
| 6.40 | The next height comes, after the next strike has made one round last 0.77 s. |

It held all that it needed 80 ms before its wait ran out. **The time went on our own rule against convicts,** and not on the hiding.

## The rule
A conviction is *fresh* until the graph has grown by more than two rounds. The convict's own vertices are not cited or waited for, as before. Another's vertex that rests on one is treated as if it rested on a suspect: it is cited only if it is needed, and within the limit on history.

To its peers this validator looks like one that the proof reached two rounds later. The arguments for safety and liveness, and the model check, already allow any such delay. The model has no fresh convicts of its own.

## What it gains
Each cell is a cycle's p99 in ms, as the mean of the seeds, with the worst seed in brackets. All runs are simulated.

```sh
tidewater-lab measure NAME --without-leader --validators N --rate 100 --scaled --seconds 8 --fault-at-s 2 --seeds SEEDS
```

| Liars | Validators | Seeds | Before | After |
| --- | ---: | --- | ---: | ---: |
| `spoil` | 64 | `12100..12103`, fresh | 3,691 (3,963) | **1,898** (2,043) |
| `bait` | 64 | The same | 2,063 (3,054) | **1,439** (1,539) |
| `bait-heirs` | 64 | The same | 1,717 (1,910) | **1,294** (1,322) |
| `spoil` | 31 | `0..2` | 3,335 (3,397) | 1,758 (2,057) |
| `spoil`, for 6 s from 1 s | 150 | 2 | 3,879 | 1,292 |

The median under `spoil` at 64 fell from 2,346 to 1,065. **The one run at 150 was a lucky one:** two more, with pushes added, gave 1,661 and 1,765. The rows at 64 were taken with a switch, on a build that also had [the mend of lockstep](#lockstep-early-in-an-epoch) on both sides. Nothing here was run on real machines.

[`bait` and `bait-heirs`](../designs/how-each-liar-works.md) were written against this rule. They gain nothing by it, but they are also weaker than `spoil` against the old rule, so they are no proof.
By argument the old stall can still be had for two convictions in place of one: a second mule takes in a convict in the last fresh round, and nobody may then cite that mule. `bait-heirs` tries this, and its figures do not show it succeeding.

Without a conviction the rule does nothing, so healthy runs and crashes cannot change by it. These are at 31 validators, on the fresh seeds `12100..12104`, with `--with-leader`. *Before* is `0df050ca`, and *after* also had both changes to the waits that are described below.

| | Before | After |
| --- | ---: | ---: |
| `standard` | 739 | 739 |
| `crash` | 1,099 | 1,099 |
| `spoil` | 3,697 (5,009) | 2,082 (2,359) |
| `equivocate` | 1,682 (2,062) | 1,316 (1,496) |
| `wedge` | 1,936 (2,455) | 1,652 (2,291) |
| `trickle` | 2,216 (2,418) | 2,120 (**2,753**) |
| `usurp` | 2,644 (3,484) | 2,644 (3,484) |

### Tests that changed
- `the_slow_path_makes_citable_what_the_honest_signed…` had each honest validator cite one twin, which no longer needs the slow path. It now has chains of three, which do. The old scene is a test that the rounds go on without it.
- The expected failure `it_goes_on_if_only_the_one_that_has_forgotten…` began to pass by its timing. It now loses the disk at ten moments, and fails at the third.
- The expected failure `a_liar_that_follows_a_failed_leader…` now keeps its bound in all 37 draws, and must.

## What else was tried
Each figure is a p99 under `spoil`, on the seeds of the table above, but seed 1 at 64. One or two seeds cannot tell 1,300 from 1,900, since one undecided slot makes that difference.

| With | 31 | 64 | 150 | Why it is not kept |
| --- | ---: | ---: | ---: | --- |
| Nothing new | 3,335 | | 3,879 | |
| One more wait while a held vote may not be cited | 3,335 | | | No gain |
| No limit on how often a fetched parent is sent to all | 3,166 | | | Little gain |
| **Fresh convictions** | 1,758 | 1,891 | 1,292 | |
| and one more wait | 1,758 | | | No gain |
| and no limit on sending to all | 1,645 | | | Liars could cause any number of broadcasts |
| and the same after one fetch, not two | | 1,562 | 1,765 | The same, and lost packets would too |
| and sending to all a parent that `f + 1` peers pass over and none cites | 1,221 | 2,105 | 1,661 | One liar that cites it too undoes that: `bait` at 31 took 1,595 with it and without |

- **Remembering whom not to cite** was not built. Each liar strikes once, so 49 of them outlast any cycle. Remembering abstainers would catch all of them at once, but then a few vote, and bait as many more mules.
- **Counting only undecided rounds** towards the growing wait left `usurp` at 2,610, to the millisecond, on seeds 8800 to 8802.
- **Citing votes before other parents** left `seesaw` at 64 at 2,231. One more wait took it to 1,967. A lying leader could use that wait in every round, as [decision 490](490-refusing-a-leader.md#what-else-was-tried) says.
- **A wrong guess** was that the cure lay in pushing. It looked so at 31, where the mule has few near peers.

## Attacking refusals
An independent reading found no fork and no halt. An honest vertex is still a vote or an abstention and never both, every count of votes leaves refusals out, and a leader set that refusals have emptied is handled, also at an epoch's end.
The new liar `veto` chooses its own refusals, and signs twins that differ in nothing else.

With assertions on, 74 fresh seeds of `veto` and 19 in which the other liars of `--rigour stalls` refused at random broke no promise. They had 4 to 10 validators, 289 changes of epoch, 484 power cuts and 98 harmed disks. That is few, and they ran on the rules before this decision.

### Skipped rounds lengthened the wait
`sim --validators 13 --seeds 9520059 --rigour stalls --epochs` waited 7.2 s. Its only leader left round 13 undecided, and was refused rounds 14 to 20. Skipped rounds were left out of the growing wait only up to the first undecided one. So rounds 22 and 23 were offered 2.4 and 2.7 s, and the next lying leader used up both.
No skipped round counts now, and that seed keeps its bound. This acts only where all of a round's leaders are skipped.

### Lockstep early in an epoch
This was a bug, and [was mended later](../bugs/ordering/lockstep-early-in-an-epoch.md). The last certified anchor is worked out from the collection round, which stays at 0 until round 32 is certified. Until then the pause follows what a validator has itself ordered, so liars can give some a shorter pause than others. It is at most 32 rounds of growth behind, so it lengthens a stall and cannot make a halt.

The mend also slows a young chain whose execution lags, and two fault tests then failed.

## What stands in the way of the targets
**1.5 s beside honest leaders.** Missed under `spoil`, at 1.9 s, and under `seesaw`, at 2.2 to 2.6 s, both at 64. Any honest vote that comes after the wait still leaves a slot undecided.

- Under `spoil` the vote must still be fetched. In a trace at 64, with the last push of the table above, the mule signed at 2.886 s, and sent the hidden parent to all at 2.921. A far validator had signed its own at 2.825, still lacked the vote at 3.027, and went on at 3.034, since `f + 1` had by then. That slot took until 3.551.
- `seesaw` needs no conviction. In a trace at 64 a validator signed at 2.818 s, and found the vote too heavy at 2.964. It vouched at 3.151, and its wait ran out at 3.158, one hop short. The limit on history is what keeps liars from halting the chain, and wherever it lies they can put one honest vote just past it.

**2.5 s beside lying primaries, and 1.5 s for each lying leader.** Missed, and unchanged: `usurp` at 31 took 1.7 to 3.5 s on seeds `12100..12104`. In a trace of seed 9900 both primaries spoil their first slots, of rounds 83 and 84. They are refused from rounds 85 and 87, which is as soon as the graph shows it.
Slot 83 must wait for the anchor of 86, which commits on round 88. The liars use up the waits of the rounds between, so the heights stand for 1.2 s and a cycle takes 2.1 s. A lying backup that follows can do the same again, with a wait that has grown. A refusal can only follow a spoilt slot, and the three rounds are the commit rule's.

**A strike that lasts across epochs.** Missed. An epoch's first schedule comes from the hand-over alone, which names one leader and no strikes, and it decides headers. Validators could refuse the last epoch's struck leaders in the next one's first rounds, which would strike them again with no change of protocol. That was not built.
