# C5: Liars can make a cycle wait for longer than 6 s

**State:** partly mended
**Cost:** none beyond that of lockstep

## How it showed
On real processes at 150 validators, the longest cycle took 7.9 s under `spoil`, and 6.1 s under a mix of the first eight liars.

```sh
tidewater-lab generate spoil w --seed 7106 --seconds 60
```

On a starved machine, [two small runs](../../reviews/runs-of-the-check.md#at-61dfa5f-and-22717e7) waited 15.9 s with no liar and 21.5 s with one.

## The cause
By reading: the liars delay one honest vote in every third round, and the wait grows by 340 ms a round until it outlasts that. On one loaded machine that takes several rounds. The run itself was not traced.

## The fix
Skipped rounds no longer lengthen the wait, a leader that has failed is not waited for, and [lockstep](B4-halt-after-an-absence.md) ends what the growing wait does not.

We also tried letting the wait grow to 1 s only, since a lying leader can use all of it. In the simulator `spoil` and `seesaw` then took at most 3.7 s at 64 to 150 validators, in runs of 9 to 12 s.
But on 150 real processes and a busy machine `spoil` took 27 s, which is about as long as the pause of lockstep takes to grow. So that was undone.

Lockstep does not make the growing wait needless. Without it, on two seeds at 64 validators, `spoil` took 6.6 and 7.1 s where it takes 3.3 and 6.7, and `seesaw` 6.5 and 5.4 s where it takes 3.1 and 3.3. Only `split` gained, by up to 0.5 s.
[Other schedules of leaders](B3-liars-lead-every-third-round.md#other-schedules-that-were-tried) did not help either.

## The test
`eight_or_ten_lying_leaders_in_a_row…`, in `crates/sim/tests/sim/scripted_leaders.rs`, is expected to fail. Its first case alone stopped failing with [the changes beside liars that abstain](../../measurements/beside-liars-that-abstain.md).
Eight in a row now take 5.5, 4.9, 3.6, 3.5, 3.6 and 6.9 s on seeds 0 to 5, and ten take 10.2, 6.6, 6.5 and 4.5 s on seeds 0 to 3.
`heights_go_on` holds `spoil` to 5 s at 31 validators, and `seesaw` at 64 and 100.
**Its bounds hold for its seeds' leaders, and not for every draw.** One more byte in each acknowledgement [changed the draws](../time/cut-off-validators-take-an-old-draft.md#the-fix), and two of its tests failed:
a wait of 2.1 s where 2.04 s is allowed, and cycles of 5.4 s under `spoil`. They passed once the old bytes were back. Nothing was mended by that, and neither run was traced.

## What is left
[The wait now grows by half as much](../../decisions/588-the-wait-never-falls.md), and never falls. [Two more rules were tried](../../decisions/589-no-hard-bound-with-leaders.md), and that page has the tail, with an argument that no bound can be hard.

[Refusals](../../decisions/490-refusing-a-leader.md) shorten the stalls that lying leaders cause, and the figures below are from before them. Each lying leader can still spoil one slot and use up one grown wait, so `usurp` took 6.1 s in one seed of 14. `spoil` and `seesaw` need no leader, and are not cured.

**The first case is not mended.** On an idle machine its longest cycle [took 5.4 to 10.5 s](../../measurements/what-the-fixes-cost.md), and 5.3 to 8.2 s before. [The independent check](../../reviews/checks-of-the-first-fixes.md#at-150-validators) saw 11.0 s under a mix of liars, with the CPUs full.
It takes no liar: at `75a5e16`, under `pause` with seed 14004, [a cycle waited 6.7 s](../../reviews/runs-of-the-check.md#at-150-validators-at-75a5e16) while 49 validators caught up on the same machine. That was not traced, and has no test of its own. `34ef07c` had done worse.
There `check run -full -fast-signatures -seed 14001` also failed, with 7.2 s beside 9 liars and 40 other faults. It could not keep up with its load even before the faults.
Compilers ran beside both. [Run again](../../measurements/slower-or-busier.md) with more of the machine, they waited 3.4 and 3.5 s, and on a busy machine the older `97d446f` waited 7.5 s.

At 31 validators we ran 12 seeds twice, before and after other fixes had shifted them. `smother` took at most 2.4 s. `split` took at most 3.5 s in 23 runs, and 7.4 s in one, which was not traced.

```sh
tidewater-lab measure split smother --validators 31 --scaled --rate 300 --seconds 12 --fault-at-s 3 --seeds 0..12
```

Six seconds is not a bound. Once liars have left the scheduled slots undecided, the stall goes on for as long as every third leader is a liar, and [lots](../../decisions/175-leaders-by-lot-in-a-stall.md) do not change that chance. A third of the validators, picked at random, lead three such turns about once in 27 times.
A cycle then waited 14 s or more at 31 validators. `liars_that_happen_to_lead_three_turns_keep_no_cycle_waiting_for_long` passes since refusals.
The pause cannot stay short meanwhile, since a validator cannot tell a lying leader from an honest one whose votes the liars delay.

Two seeds of a sweep at `84c5047` passed the simulator's bound in these ways. With 31 validators, seed 310155 and `--rigour stalls`, the liars of `cordon` led three turns by chance. With 30, seed 311386 and `--rigour cargo`,
the whole leader set of three signed twins, and a batch waited over 2.1 s on a quick network.
[Later sweeps](../../measurements/ten-thousand-seeds.md) found more of both kinds, and four changes to the growing wait did not end them. A lying leader that only stays quiet can use up 3 s of that wait, so fewer than three turns can pass 6 s.
At `06cb2c21`, seed 9800024 with 28 validators and `--rigour cargo` [passed its bound in that way](../../decisions/101-the-version-belongs-to-an-epoch.md#what-the-switch-showed), and so failed `seeds_that_once_waited_too_long_keep_their_bound`. Nothing mended that: later formats only draw the seed again.

Protocol 11 changed every simulated chain's id, and so its leaders, and three tests then failed. The attack `links-10-0` made a cycle wait 5.6 s where 4.5 s is allowed, and `spoil` at 31 validators 5.03 s where 5 s is.
In the third, `lead-twins` on the next core led to no conviction. None was traced, and nothing was mended: simulated chains were given their earlier ids back, and with those draws all three pass under the new rules.

Those draws are now played too, and [the third was no bug](../../reviews/restoring-the-fault-tests.md). `such_convictions_keep_the_target_whichever…` was expected to fail by 30 ms. It has passed since standbys wait for a busy committee, and 80 draws took 4.8 s at most, which may be chance. `leaders_that_use_up_every_wait…`, in which `usurp` has the first four leaders, was expected to fail until refusals.
Since the first primaries retire at round 64, the attack on links takes at most 3.7 s in 96 draws, and its test must pass. That mends nothing: liars can be the next primaries too.
`a_liar_that_follows_a_failed_leader…` is seed 9800024 again: it passed its bound in 3 draws of 16, and was expected to fail. Since [decision 500](../../decisions/500-a-fresh-conviction.md) all its 37 draws keep the bound, and must. Which of that decision's two changes did it was not traced.

At `a86a79e0` two more tests drew bad leaders. Under `seesaw` at 64 a cycle took 5.6 s where 5 is allowed, and under `trickle` at 31, 4.1 s where 3 is. Four other draws of each took at most 2.9 and 2.3 s.
In the traces, both stalls came before round 64. Under `seesaw` an honest leader's slot of round 30 stayed undecided, and the heights stood for 4.2 s. Under `trickle` two liars had become the primaries, and left three slots undecided.
Later leaders are drawn from an anchor's digest, so any change of timing draws them again. Both tests had passed at `2f68ba41`, and the two commits are no different over many seeds:
the longest cycle under `trickle` was 2.7 s before and 2.5 s after, in 24 seeds, and under `seesaw` 5.0 and 3.8 s, in 12 (`measure NAME --rate 200 --scaled --seconds 7 --fault-at-s 1`).
**The system was not mended.** Each failing run keeps its seed and limit as an expected failure of its wait alone, which may not pass twice the limit. The next two draws must pass whole.
An independent review called this honest but less strict, since those two were known to pass.
With refusals both runs keep their bounds, and must pass. Neither was traced again, so that of `seesaw` may only have drawn other leaders.

## Seen with refusals
- `sim --validators 13 --seeds 9520059 --rigour stalls --epochs` waited 7.2 s, since [refused slots lengthened the wait](../../decisions/500-a-fresh-conviction.md#skipped-rounds-lengthened-the-wait). That is mended, and `refused_slots_behind_an_undecided_one…` holds it.
- The pause of lockstep [depended on a validator's own height](lockstep-early-in-an-epoch.md) early in an epoch. That is mended.
- [Fresh convictions](../../decisions/500-a-fresh-conviction.md) halve the wait under `spoil` in the simulator, and leave `seesaw` as it was.
- `sim --validators 8 --seeds 12003009 --rigour cargo --epochs` passes its bound of 1.89 s, both at `0df050ca` and since. It was the one failure among 83 fresh seeds with fresh convictions. In its trace, one batch waited through fourteen heights and a change of epoch, while the same carrier's parcels were ordered. It has passed since the mends of the carriers' queue, and so have 16 draws of its first ten seconds. Which change did it was not traced, so it may only have other timing. `no_batch_waits_beyond_the_bound_across_a_change_of_epoch` pins it.
