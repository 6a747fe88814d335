# An hour at offers, and at the mends of heads

This is about [heads](../heads.md), which are not in the product.

A third independent test tried to make heads fork, lose a receipt, order a parcel that is not held, backdate a payment or halt for good, with at most `f` faulty.
It began at `e902cedc`, which added offers, and followed the mends up to `c59f6e08`.

**It found no fork, lost receipt, unheld parcel or backdating. It did not clear the rules of halts.** Four of its six finds are ways to halt the chain through one honest validator's lone claims,
and each was in the mend of the one before. It then judged that area closed, and was wrong: a fourth test found more within minutes.

## Finds

X is an honest validator that liars single out. A gap is the longest time between two heights. Only 1 was seen in a run. The rest are by reading and calculation, and so are the checks of their mends.

| | What the liars do | What follows | The mend |
| --- | --- | --- | --- |
| 1 | `peddle`: lying primaries make offers that do not count, and the rest back them to X alone, in full twins. | X takes them in every round, and nobody is struck. When the liars fall silent nobody can root X. Gaps of 2.5 and 4.7 s at 16 validators, and 8.7 s at 52. | `559e1e7a`: only offers that count are taken, and none after a lone taking. The gap at 16 is then under 0.5 s. |
| 2 | In a full height an offer displaces a parcel of the same carrier and weight, and both slots lapse. | The ordering state is the same with and without the offers. A validator that commits by rule 25 may take the wrong parcels, and halt as forked. | `559e1e7a`: an offer displaces nothing. |
| 3 | They show X alone that they too claim its lone anchor. | With its own claim X counts `f + 1`, so the cap on lone claims never applied. | `d42a1d65`: only a quorum ends a debt. |
| 4 | They add an anchor of the usual weight with each lot that they win. | X's debt grew by a tenth of a stock in a round, and stocks only as a square root. | `e6e14401`, `93aa7faa`: an overdue debt bars first claims, and stocks grow linearly. |
| 5 | They have X claim two anchors that together make a tree. | The limit on trees never rose, so no anchor that cited X was ever light. This was in a draft. | `93aa7faa`: that limit doubles too. A fourth test showed that liars outrun this. |
| 6 | They show long chains of convicts to all but one validator, and their witnesses to X alone. | That one could fetch only from X and from the winners of lots, more slowly than X was loaded. | `c59f6e08`: those who have rooted a chain are asked for it. |

```sh
tidewater-lab measure peddle --validators 16 --with-leader --rate 300 --scaled --fault-at-s 1 --seconds 20 --seeds 0..2 --tuning twins.burst=40000
tidewater-lab measure peddle --validators 52 --with-leader --rate 60 --scaled --fault-at-s 1 --seconds 25 --tuning twins.burst=100000
```

`mire` was written for 3 and 4, and **never halted anything**. Its first form made one gap of 9.7 s in four seeds at 16, before the mend of 3. Its present form makes 2.0 s at most in 16 seeds, and 6.9 s with 400 ms of jitter.
Two lying primaries seldom fill a small stock, so it rarely reaches the lots. Its test therefore guards none of 3 to 6.

**Still open: a wait of over 6 s.** Two seeds of `hawk` broke the simulator's bound, below. In seed 307, at seven validators, all five honest ones were said to have failed, and their votes split.
Both liars then led in turn, with waits that had backed off to 1.4 s. Seed 320 was not traced, and passes on the later rules. The run ends at the violation, so how long either would have lasted is not known.
This is [the known issue](../../bugs/ordering/C5-waits-over-six-seconds.md) of long waits among liars, and has no test of its own.

## What held

| Search | Rules | Seeds | Result |
| --- | --- | ---: | --- |
| `consensus`, `model`: views make the same heights, offers included. Two honest validators hold each offer that is ordered. Logs and plans keep every height. | `2adf951c` | 6,000 | Held |
| `consensus`, `agreement`: a third of the views now also commit by a certified header, 19,080 times in all. | The same | 1,000 | Held. It does not find 2. |
| `sim --validators 4..=7 --seeds 930000..930218 --rigour anchors --epochs`, with 952 power cuts and 726 changes of epoch | The same | 218 | Held |
| `sim`, `peddled`: `hawk` offers, backs, takes, skews its stamps and sends twin parcels at random, beside each seed's faults. | `d42a1d65` | 900 | Safe. Seed 320 waited over 6 s. |
| The same | `c59f6e08` | 400 | Safe. Seed 307 waited over 6 s. |

The model has three new planted errors, and finds each: a height that waits for no judge (seed 59), a closing rule with no taker's log (150), and backers that hold nothing (6).
`SEEDS=N` searches further. Nobody counted how often `hawk`'s offers were taken. They pause after each delay, so most of its rounds have none.

**Read, with nothing found.**

- Offers as a direct taker, a judge, a start, the closing rule and a plain hand-over's signers see them, also where each signer lacks another judge.
- Backing of a closed slot, twins of an offered parcel, deadlines, stamps at their greatest, and collection.
- A height whose offer has no known holder. Its maker cannot fetch the parcel until an anchor or lockstep brings the holders' chains.
- Waiting vertices, hints that are not kept, collisions of marks, replayed excerpts, a predecessor of round 0, the bench, and resting.

## Wrong guesses

- **Marks always come in a stall, since honest chains grow long.** We considered liars that have X settle the anchors that they win, and not liars that have it settle every anchor. X then marks nothing. The fourth test found that halt.
- A debtor should at once be the first to claim nothing. Two groups would then claim alternate rounds for ever, so the bar has four rounds of grace.

All of 3 to 6 have one cause: a validator weighs against what it alone has settled, and `f` liars can make it settle anything that it claims. A later attempt should search that with a model, and not mend case by case.

## Not tried

- Real processes, private chains, more than 52 validators, and lying clocks beside offers, except for an anchor's stamp.
- Offers in the model of narrow leaders, and in a hand-over's real folders.
- The mends after `c59f6e08`.
