# Halting it a second time

## The problem
After [the first attack](../reviews/halting-it-again.md) the commit rule gained [late certificates](late-certificates.md), and the pacemaker changed with it. So someone new, with the source and no part in the defence,
was given an hour to halt the chain at 100 validators, or to take a validator past 800 MB. A **halt** is 15 s without a receipt, and **slow** is a cycle of over 5 s. **It halted in two ways.**

Neither makes anyone fetch much, and neither touches the commit rule. Both use a shortcut in the pacemaker that rests on what a validator believes of its peers, where the argument for liveness assumed that there was none.

All figures are our own, from the simulator, in ms.

```sh
tidewater-lab measure NAME --validators 100 --scaled --rate 200 --seconds S --fault-at-s 1 --seeds 0..3
```
| | `S` | Validator | Longest cycle, seed 0 | Seed 1 | Seed 2 | Verdict |
| --- | ---: | --- | ---: | ---: | ---: | --- |
| `wedge` | 9 | 39d7230 | no end | no end | no end | **Halt, for good** |
| | 9 | 09a210f, mended by abb6271 | 1,683 | 2,464 | 2,033 | Held |
| `forerun` | 25 | 09a210f | no end | no end | no end | **Halt, at will** |
| | 25 | Mended | 4,350 | 5,995 | 7,213 | **Slow** |
| `hush` | 20 | 09a210f | 6,604 | 3,463 | 4,261 | Slow |
| | 25 | Mended | 4,334 | 3,463 | 5,019 | **Slow** |
| `toll` | 20 | 39d7230 | 2,857 | | | Held |

"No end" means that cycles were unanswered when the run stopped, 10 s after the last was due. The liars are those of e13c0e9, or drafts of them, and "mended" is 3197218.

## `wedge`: a public vertex that is never cited
The argument for rounds going on ends with "and then anyone may cite it". One vertex was left uncited though it was public: that of an author who was both a new hoarder and a suspect, while others might yet come.
Each of those three judgements expires by the validator's own rounds, so none expires in a validator that is stuck.

1. Two mules each cite a liar that is then convicted. Neither may cite the other's vertex of that round.
2. The other honest validators make their quorum with five more liars, and go on for two rounds. Nobody echoes a round as old as that.
3. Those five show the mules an old vertex, and a proof against themselves. Until then a full vertex in the mules' own history keeps them from being cited.
4. The remaining liars have signed nothing in that round, and never do. They stop signing altogether, so every quorum needs the mules.

It costs seven convictions, once. It worked at the first try on all three seeds. The model check has hoarders and hope, but it has one liar, and this takes several.

We tried citing what is public whoever may yet come, which gave 1,844, 2,379 and 2,066. The mend that was kept is more general: past the deadline nobody is hoped for.

## `forerun`: honest validators that are not in the rotation
A validator stopped waiting for an anchor once `f + 1` had proposed, since "an honest one has already waited". But who leads a round depends on the last height that a validator has ordered, and liars can make that differ for long.

They leave two slots undecided, and show `f` honest validators the abstentions that skip the first. Each of those has a later vertex of its author above it, so it is never cited and never spreads.
These **forerunners** go on ordering heights, and `f` signatures certify none. For them the rotation has not begun, so they wait for none of its leaders. With the liars they are `f + 1`, so nobody else waited either.

Honest anchors then failed however long the waits had grown, and lying leaders used those waits in full: 2.3, 3.7, 5.4 and 6.1 s on one seed. It ends only when the forerunners are 64 heights ahead and may order no more.
**No height was certified for 23 s on seed 1, and for 30 s on seed 2.** Seed 0 had 5.6 s, and then 13 s until the run ended. A strike costs two convictions, and the next can begin a few seconds later.

The mend is to wait in the rotation whoever has gone on. At least `f + 1` honest validators are then waiting, since more than `f` forerunners would certify a height.

| What we tried on each honest anchor of the rotation | Honest votes, where 34 commit it |
| --- | --- |
| It needs a fetch | 56, on the first |
| Its leader also gets its quorum last | 4 to 43 |
| Liars are asked before the leader is | 1 to 48 |
| **It needs a fetch, comes last, and is too heavy to cite** | 2 to 22 |

## `hush`: an honest leader that seems dead
A peer that is silent for 340 ms was not waited for, in the rotation too. A validator that lacks a parent is silent, and liars can keep it from fetching one.
A request counts towards every slot that the parked vertex lacks, and goes at once if any of those is new. So two dozen decoys use up all the turns to ask for one slot, and no honest peer is asked for 400 to 500 ms.

That cut a wait of 1,020 ms to 250. It failed on two slots of the three that it reached. A stalled validator repeats itself once a second, which we think is why, and a liar that timed its attack by that might do better.
A leader of the rotation is now waited for as long as it has a link. **The fetcher is not mended.**

## What held
- **`toll`.** A request does not say what is parked, so one mule can be made to send every peer half a share of every liar in each round, at 224 kB a second. We expected rounds of 0.6 s at 100 validators and 1.2 s at 150, for as long as the liars liked.
  They were mostly under 0.4 s. We take it that the peers' debts fall out of step, and the first that is answered serves the rest.
- **By reading only:** the commit rule with twins, the stocks of twins, the parking, `could_be_honest`, and validators that are left behind. We found no assertion that a liar can trip, and no stock without a limit.

## What is left
- **The target of 5 s is missed.** Two convictions make the rotation begin at will, and a third of its slots are liars'.
- Forerunners still never vote, so one more honest validator that is late fails a slot. Decoys and a fetch might make one 900 ms late, which would beat the first wait or two. Not run.
- **A checkpoint may hold up the chain.** Suppose that `outrun`'s height is a checkpoint. Three liars say that they lack it, so validators look for checkpoints, and the liars and the mule are `f + 1` who offer that one. While it is on its way
  no height is asked for, so the chain would wait for a whole ledger from one validator. This is by reading, since the simulator's ledger is tiny. A stalled chain now asks for heights first, which has a unit test and no attack.
- The mend of `forerun` has tests of the pacemaker alone. At 64 validators the liar halts too few seeds for a cheap test of the whole.

## Not tried
Memory was not attacked by a run, since [its sum](adding-up-the-memory.md) already misses the target on paper. Nor were parcels and standbys, flooding one leader's processor, 150 validators, or real processes.

## What we took
All three holes are of one kind. Suspects, hoarders, silence and "others have gone on" were each added to save a wait, and each was also allowed to act where liveness is argued.
**Past a deadline, and in the rotation, no belief about peers should change what is cited or waited for.** A model check that would have found these needs several liars, and a last height for each validator.
