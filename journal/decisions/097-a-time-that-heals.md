# The chain's time can be set back, and each stamp is held to most validators' clocks

**State:** in force
**Area:** ordering
**Decision:** A time is a pair that never falls, though its reading can. A validator stamps its own clock unless a majority contradicts it. Only parcels with deadlines need timely acknowledgements.
**Cost:** A setback ends every open draft. A liar and a wrong clock among four can now move the time. Each validator sends two more small messages a second to each peer.

## The problem
Protocol 9's time could never fall, so one fast median stopped it for a year, and nothing expired. Each mend then needed another: an agreed time, trials of leaps,
running times, standstills, reports of lost time, a note on disk, dates in drafts, and a quorum for each draft. That was about 1,100 lines, and eight bugs
were still open. A boot of two machines in four ended every open trade. The next core [could not keep the argument at all](096-hosting-the-next-core.md#drafts).

## Options
[The design](../designs/time.md) tried the first four in a model.

| Option | Result |
| --- | --- |
| Stamp plain wall clocks, and let the time fall | `f` liars and one wrong clock settle drafts late. |
| Name a height in the batch, in place of a count of setbacks | Name a future one, and an expired draft commits. |
| Set back after several low medians in a row | Late anchors force a setback among right clocks. |
| Ask timely acknowledgements of every parcel | Wrong clocks keep payments out. |
| **[The rules as built](../../docs/design/time.md)** | Both cores share `clock.rs` and `time.rs`, about 210 lines. |

## Where we left the design's prototype
- **A question carries the time at which it was asked,** and the answer repeats it. The prototype kept one open question for each peer, so after one lost message it never asked that peer again.
- **The question rides with the next vertex.** That saves a packet, and widens an answer's interval by up to 250 ms.
- **A step during the wait does not renew the wait.** Otherwise clocks that keep stepping would stop the chain. They now slow each round to 2 s.
- **The released core's vertex gains `seen`,** the round of its author's last commit. The next core's commit mark says the same, so one rule serves both.
- **A standby does not trust a parcel that mixes its payment with a deadline.** This was a hole in the design's first promise. At seven, two liars told two slow
  clocks that they were right, so no draft had timely holders enough. They then took turns to carry a payment together with a draft. All acknowledged
  those parcels, so the payment's standby never carried it, and no height ordered them. One liar alone could not do it.
- **The grace for dead batches stands still after a setback.** A setback ends batches on their way, and their honest carriers' parcels would be refused.
- **`/health` stays 200 for a wrong clock,** with a warning. The validator still works, and when most clocks are wrong it is the right ones that would fail.

## What it costs
Simulated, at 31 validators and 2,000 tx/s on `internet` for 8 s, with seed 0, with and without the questions each second.

| | Cycle p50 / p99 in ms | Mbit/s sent | Messages a second |
| --- | --- | --- | --- |
| Released core, without | 626 / 719 | 1.320 | 600 |
| Released core | 619 / 710 | 1.337 | 655 |
| Next core, without | 729 / 828 | 3.128 | 606 |
| Next core | 731 / 823 | 3.149 | 662 |

We did not measure the CPU that the answers' packets take at 150 validators.

## Tests
[The old tests' liars](../reviews/tests-of-a-time-that-heals.md) signed the released core's vertices. Now a liar is a real validator whose clock, answers and parcels the test controls,
and who leads first. So each scene runs on the released core, on the next core at rest, and on it under load. Such a liar cannot overstate what it has seen, which only a unit test covers.
`crates/lab/mutants/time-*` switches each rule off in turn.

The simulator's judge knows the true time. From a plan's traitors and wrong clocks it works out which promises are due. Its venues used to cancel batches that a
time stuck ahead had stranded, and now must see them expire.

| Run | Result |
| --- | --- |
| `sim --seeds 50000..50400` | No broken promise, with 11 setbacks and 4,517 batches that met a deadline |
| The same with `--preview core` | None about time, with 10 and 4,403. In seed 50383 at 12, which has lying leaders and no wrong clock, a batch waited 5.6 s where 5.2 is allowed. |
| The random scene of `drafts.rs`, with `TIMES=12` | No good draft was ended or kept out, in 144 runs |
| Four real processes, of which one and then three went an hour fast | One moved nothing. Three took the time along, and it was right again when we looked 5 s after they were. |

The sweeps ran before the second mend below.

## Wrong guesses
- Our first port of the test of late drafts passed with the rule switched off. Its validators signed in step, so no stall split a round. It now fails without the rule at seven, on both cores.
- The judge first looked for a healed time only in a run's final calm, which scripts do not have. No run now counts as recovered until its time has healed.
- We expected the far validator's bug to end with the drafts' quorum. Among four validators every parcel needs the far one, so [that part](../bugs/time/far-validator-keeps-drafts-out.md) stays open.
- We first tried the mixed parcel at four, with a far validator, and it did no harm. It took liars that answer each asker differently.
- We guessed that clocks which step at every tick would delay a payment by under 10 s. That held on the released core, and not on the next. The test allows 60 s.
