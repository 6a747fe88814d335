# A leader that has spoilt a slot is refused its next ones

**State:** in force
**Area:** ordering
**Decision:** A vertex may refuse its vote to up to `f` leaders that have lately spoilt a slot, so that their next slots are skipped directly. Every wait grows as it did.
**Cost:** Protocol 12. A vertex that refuses anyone is longer by a byte and a bitmap. An honest leader whose slot liars spoil is refused too.

## The problem
The schedule cannot change in a stall. So lying primaries keep their slots, leave each undecided, and use up a wait that grows because of them. `usurp` stopped the heights for up to 14 s at 31 validators.

## The rule
A vertex lists up to `f` leaders for whom it is an abstention, even if it cites them. A validator refuses a leader for 48 rounds once over `f` have passed its slot over, or five rounds have brought no direct commit.
Its next slots are then skipped directly, whatever it sends. Whoever a majority refuse leaves the leader set with a strike. Nobody is refused after 15 rounds of lockstep, so the argument for liveness stands, that much later.

A refusal only narrows what a vote is, so an honest vertex is still never both a vote and an abstention. Protocol 11 admits no vertex with refusals, and so orders as before.

The rival was [heads](../set-aside/heads.md), which also cures `spoil`, but in which halts were still being found. [The comparison](../measurements/refusals-and-heads.md) has both.

## What it gains
Each cell is a cycle's p99 as the mean over the seeds, then the longest cycle and the longest gap between heights in any seed, in seconds. *Before* is a build of the same morning, which also lacks that day's changes outside ordering.

```sh
tidewater-lab measure NAME --with-leader --validators 31 --rate 300 --scaled --seconds 18 --fault-at-s 9 --seeds SEEDS   # spoil: --without-leader
```

| Workload | Seeds | Before | With refusals |
| --- | --- | --- | --- |
| `usurp` | `9900..9911` | 4.00 / 8.3 / 7.3 | 3.06 / 4.9 / 4.1 |
| `usurp-dangling` | `9900..9911` | 4.21 / 6.6 / 5.1 | 2.53 / 3.9 / 3.0 |
| `cordon` | `9900..9911` | 7.53 / 17.1 / 14.1 (cut off) | 2.09 / 3.1 / 2.2 |
| `withhold` | `9900..9903` | 2.49 / 3.2 / 1.4 | 2.28 / 3.0 / 1.4 |
| `hollow` | `9900..9903` | 1.22 / 1.3 / 0.4 | 1.21 / 1.3 / 0.4 |
| `crash` | `9900..9903` | 1.24 / 1.3 / 0.4 | 1.24 / 1.3 / 0.4 |
| `spoil` | `9900..9903` | 3.62 / 4.4 / 2.9 | 3.25 / 3.6 / 2.1 |
| `usurp` | `8800..8803` | 9.74 / 17.8 / 14.3 | 3.75 / 6.1 / 5.1 |
| `usurp-dangling` | `8800..8803` | 5.26 / 8.4 / 7.5 | 3.69 / 6.1 / 5.1 |

The last two rows repeat the comparison's seeds, which were known to be hard. The rest are fresh. No run broke a promise.

## Why steady and patient were left out
The design first had two more rules, which are in [a patch](../set-aside/steady-and-patient.patch) with their tests.

- **Steady.** While a slot is undecided, all waits grow only if most vertices of its round would have failed as anchors too.
- **Patient.** They grow as before for a vertex that has come, cannot yet be cited, and would complete a quorum that the proposal needs.

With them `spoil` took 15 to 21 s on 150 busy processes. The rules before took 6 to 7 s there on another day, and were not run beside it. The simulator does not show the loss: with `--ordering-slowdown 90` at 31 it gives 8.2 to 9.0 s, against 9.4 to 9.7.
Our guess is that a vote which is still in a queue, or whose author is a suspect, earns no patience. [A cap on the growth](../bugs/ordering/C5-waits-over-six-seconds.md#the-fix) once failed in the same way. The cause was not traced.

Without them the loss is nearly gone. These are a cycle's p99 under `spoil`, with `a1618bbc` and `e5d0d78e` in turn on 150 processes. The median and the longest stall were a little worse on all three seeds.

| Seed | Before, s | With refusals | The cores waited for their host, s |
| --- | ---: | ---: | ---: |
| 9400 | 7.6 | 7.6 | 229; 85 |
| 9401 | 5.2 | 7.0 | 25; 6 |
| 9402 | 6.1 | 6.4 | 2; 1 |

[On 150 machines](../measurements/where-the-time-goes.md#the-third-question), in one run each, `spoil` fell from 8.2 s to 6.7, and `usurp` from 6.4 to 3.4.

Leaving them out has a price: each lying leader can still use up one grown wait before it is refused. On seeds 8800 to 8802 the longest cycle under `usurp` was 3.2 s with them, and is 6.1 s without.

## What else was tried
These trials had both rules. Each figure is a cycle's p99 in seconds, on seeds 0 to 2, with `--seconds 9 --fault-at-s 2`. *Six* or *eight* means that so many of the leader set lie, which took a local change to `measure`.

| Patience is for | `spoil`, honest leaders | `usurp-dangling`, six |
| --- | --- | --- |
| Any vertex that waits for its history | 3.2 to 3.5, as primaries | 3.7 to 4.5 |
| **Only those that would complete a quorum** | 3.1 to 3.4 | 2.0 to 2.5 |
| Only whole vertices that are too heavy to cite | 5.3 to 6.3 | 2.0 to 2.5 |
| As chosen, and three waits even with no slot undecided | 2.7 to 2.9 | 2.0 to 2.3 |

- **The last row was a wrong turn.** It also took `seesaw` at 64 from 2.4 s to 1.8, and we had chosen it. But a leader could then keep its last vote back for 1.4 s in every round, still commit, and never be refused.
  That is argued, and no liar does it. A unit test in the patch holds that there is no overtime while every slot is decided.
- **The liar was aimed again.** One dangling vertex no longer earns patience, so `usurp-dangling` in the patch dangles just the votes that its anchor lacks. The table is from before that, and the comparison from after.
- **A shorter pause in lockstep** (170 ms, growing only after rounds that lacked time) was built and removed. With eight lying leaders it saved 0.17 s in three seeds of six, and nothing in the rest. It made the pause differ between validators.
- **Benching the struck** from the rotation and the lots was not built. It could act only in a second stall that outlasts the leader set, and a refusal already skips a winner that has spoilt a slot.

## What was checked
- A model explores every vote and refusal of four to seven validators, with twins, holds the real rule to its counts, and finds four planted errors. The search for forks in hostile graphs now has refusals.
- With steady and patient still in, 586 fresh seeds of `sim` with assertions on broke no promise: 200 of `--rigour stalls`, 110 of that with `--epochs`, 208 of `full` with epochs, decrees and nets, and 68 of `cargo`. They had 4 to 16 validators, over 3,200 power cuts, 700 harmed disks and 827 changes of epoch. Without them 240 fresh seeds broke none: 990000 to 990119 of `stalls` with 10 validators, and 991000 to 991119 of `full` with 7 and `--epochs`.
- Five expected failures now pass, with their seeds and limits: three of `cordoned`, and those of `trickle` and `seesaw`. `a_liar_that_follows_a_failed_leader…` still fails.
- With both primaries playing `omit`, `clique`, `drag`, `usurp` or `hollow`, epochs end and every batch is answered. An anchor still needs its whole history, so a leader cannot leave an acknowledgement out for long.
- The hand-written liars of `long_stall` and `stocks` no longer stalled the chain, since they voted for the backup. They now vote for a refused leader, which keeps its slot open while an honest validator is away.
- An independent review of a quarter of an hour found no miscount of votes. Its 1,043 fresh seeds, at 4 to 13 validators, broke no safety promise, and one broke the bound on waits. No simulated liar chooses its own refusals.

## What is left
1. `spoil` and `seesaw` need no leader, and cost about what they did. Liars can still plant history in an honest vote.
2. Where many of the leader set lie, each spoils one slot, and a cycle can [still wait over 6 s](../bugs/ordering/C5-waits-over-six-seconds.md).
3. Strikes do not outlast an epoch.
4. Liars can have honest backups struck, which favours unstruck liars for the vacancies.
