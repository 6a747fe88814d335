# Refusing votes to a leader that has spoilt a slot

**This is not in the product, and is not fit to be yet.** It cures lying leaders. But on 150 busy processes `spoil` took 15 to 21 s with it, and that is not explained.
[The patch](refusals.patch) applies to `a9947e21`, has no switches, and brings its tests and documents. [The comparison](../measurements/refusals-and-heads.md) has its figures beside the present rules and heads.

## The problem
The schedule cannot change in a stall. So lying primaries keep their slots, leave each undecided, and use up a wait that grows because of them. `usurp` stopped the heights for up to 14 s at 31 validators.

## The rules
- **Refuse.** A vertex lists up to `f` leaders for whom it is an abstention, even if it cites them. A validator refuses a leader for 48 rounds once over `f` have passed its slot over, or five rounds have brought no direct commit.
  Its next slots are then skipped directly, whatever it sends. Whoever a majority refuse leaves the leader set with a strike. Nobody is refused after 15 rounds of lockstep, so the argument for liveness stands, that much later.
- **Steady.** While a slot is undecided, all waits grow only if most vertices of its round would have failed as anchors too.
- **Patient.** They grow as before for a vertex that has come, cannot yet be cited, and would complete a quorum that the proposal needs.

A refusal only narrows what a vote is, so an honest vertex is still never both a vote and an abstention. Protocol 11 admits no vertex with refusals, and so orders as before.

## What was tried
Each figure is a cycle's p99 in seconds, on seeds 0 to 2. *Six* or *eight* means that so many of the leader set lie, which took a local change to `measure`.

```sh
tidewater-lab measure NAME --validators 31 --rate 300 --scaled --seconds 9 --fault-at-s 2 --seeds 0..3   # and --with-leader or --without-leader
```

| Patience is for | `spoil`, honest leaders | `usurp-dangling`, six |
| --- | --- | --- |
| Any vertex that waits for its history | 3.2 to 3.5, as primaries | 3.7 to 4.5 |
| **Only those that would complete a quorum** | 3.1 to 3.4 | 2.0 to 2.5 |
| Only whole vertices that are too heavy to cite | 5.3 to 6.3 | 2.0 to 2.5 |
| As chosen, and three waits even with no slot undecided | 2.7 to 2.9 | 2.0 to 2.3 |

- **The last row was a wrong turn.** It also took `seesaw` at 64 from 2.4 s to 1.8, and we had chosen it. But a leader could then keep its last vote back for 1.4 s in every round, still commit, and never be refused.
  That is argued, and no liar does it. A unit test now holds that there is no overtime while every slot is decided.
- **The liar was aimed again.** One dangling vertex no longer earns patience, so `usurp-dangling` in the patch dangles just the votes that its anchor lacks. The table is from before that, and the comparison from after.
- **A shorter pause in lockstep** (170 ms, growing only after rounds that lacked time) was built and removed. With eight lying leaders it saved 0.17 s in three seeds of six, and nothing in the rest. It made the pause differ between validators.
- **Benching the struck** from the rotation and the lots was not built. It could act only in a second stall that outlasts the leader set, and a refusal already skips a winner that has spoilt a slot.

## What was checked
- A model explores every vote and refusal of four to seven validators, with twins, holds the real rule to its counts, and finds four planted errors. The search for forks in hostile graphs now has refusals.
- 586 fresh seeds of `sim` with assertions on broke no promise: 200 of `--rigour stalls`, 110 of that with `--epochs`, 208 of `full` with epochs, decrees and nets, and 68 of `cargo`. They had 4 to 16 validators, over 3,200 power cuts, 700 harmed disks and 827 changes of epoch.
- With both primaries playing `omit`, `clique`, `drag`, `usurp` or `hollow`, epochs end and every batch is answered. An anchor still needs its whole history, so a leader cannot leave an acknowledgement out for long.
- Three expected failures in `cordoned` now pass. The unit test of the growing wait is replaced by four of the new rule.
- The hand-written liars of `long_stall` and `stocks` no longer stalled the chain, since they voted for the backup. They now vote for a refused leader, which keeps its slot open while an honest validator is away.
- `such_convictions_keep_the_target_whichever…` went over its 5 s in some draw, as it then did under the present rules too. It has since become a test that must pass, and was not run again.
- Not run on the patch: the tests of real processes, Python and Go, the other models, and most of the simulator's own tests.

## What is left
1. **`spoil` on busy machines.** The present rules took 6 to 7 s there on another day, and were not run beside it. The simulator does not show the loss: with `--ordering-slowdown 90` at 31 it gives 8.2 to 9.0 s, against 9.4 to 9.7.
   Our guess is that a vote which is still in a queue, or whose author is a suspect, earns no patience. Try refusals with the present growth of every wait first.
2. Even on idle machines `spoil` and `seesaw` cost about what they did. Liars can still plant history in an honest vote.
3. Strikes do not outlast an epoch.
