# Ten thousand seeds, after the fixes

## The question
Does [the simulator](../../docs/testing.md) pass 10,000 fresh seeds at 4 to 31 validators, at every rigour? **Not quite.** No seed broke a promise of safety, and none halted.
Four of 10,696 waited for longer than their bound, and those are [still open](../bugs/ordering/C5-waits-over-six-seconds.md). So did three of [the latest 12,107](#the-last-sweep).

## The sweeps
Fixes were still landing, so the sweep moved on twice. Its seeds ran from 500000, in blocks of 28, and each block had one rigour and one range of sizes. Large committees
cost more, so they got fewer.

| Commit | Sizes | Seeds | Failed |
| --- | --- | ---: | --- |
| `dfe03fc` | 4 to 31 | 3,052 | 500163, 503195 |
| `dfe03fc` | 4 to 17, and 4 to 10 | 168, and 196 | |
| `da41b2d` | 4 to 31 | 1,680 | |
| `da41b2d` | 4 to 17 | 1,652 | |
| `8cac768` | 4 to 31 | 1,960 | 508238 |
| `8cac768` | 4 to 17 | 1,988 | 508209 |

Of those, 4,004 were `full`, 2,688 `stalls`, 2,660 `cargo` and 1,344 `modest`. In 51 more a wait took over two thirds of its bound.

Two smaller sweeps came before it, and one after.

| Commit | Seeds | Failed `bounded_wait` |
| --- | ---: | --- |
| `84c5047` | 1,904 | 310352, which was [a bug of its own](../bugs/mempool/suspects-leave-a-parcel-short.md) and is mended. 310155 and 311386, which are [C5](../bugs/ordering/C5-waits-over-six-seconds.md). |
| `ef2fae6` | 1,232 | 410134, 430132 and 430204, below. |
| `fbbe932` | 354, at 4 to 17 | 630054, [below](#one-seed-of-another-kind). |

## The seeds that failed
The simulator stops at the bound. So each was played again at `8cac768` with the bound on waits lifted, and then kept every other promise. In 410134 and 500163 the seed's own faults
begin during the stall, so the waits below are of runs without those. In all of them every primary was a liar.

| Validators, seed, rigour | Bound | Wait | Where the time went |
| --- | ---: | ---: | --- |
| 22, 410134, `stalls` | 6 s | 8.1 s | `cordon`. Two liars of the rotation sent nothing in their rounds, and used up grown waits of 2.4 and 3.1 s. |
| 28, 430132, `stalls` | 6 s | 8.6 s | `cordon`. One such wait of 3.4 s, and then a second stall, which ran into lockstep. |
| 31, 500163, `stalls` | 6 s | 9.3 s | `cordon`. One such wait of 2.4 s. Liars led five of the rotation's first six rounds, and six rounds of lockstep followed. |
| 16, 430204, `stalls` | 6 s | 10.5 s | `cordon`. A grown wait of 2.7 s, by reading for the votes of liars that had gone quiet. Liars led five of the rotation's first eight rounds, and six rounds of lockstep followed. |
| 13, 508209, `stalls` | 6 s | 6.2 s | `cordon`. Liars led two turns of the rotation, and five rounds of lockstep followed. |
| 11, 503195, `cargo` | 2.04 s | 2.10 s | Both primaries signed twins, on a chain with no backups. All eight scheduled rounds were skipped before the rotation began. |
| 14, 508238, `cargo` | 5.2 s | 7.5 s | Storms had made five honest validators suspects, and that outlasted them. A random scheme's liars became the primaries, left seven slots undecided, and used up grown waits of 2.4 and 2.7 s. |

## What we tried
These were prototypes, and none was kept. Each figure is the longest wait, in seconds, at `dfe03fc` or `da41b2d`.

| The wait that grows while a height is overdue | 410134 | 430132 | 500163 | 430204 | 508209 | 508238 |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| As it is | 8.1 | 8.6 | 9.3 | 12.0 | 6.2 | 7.5 |
| Grows by four waits at most, and not eight | 6.1 | 7.0 | 8.6 | 11.0 | 6.2 | 5.9 |
| Grows by no more than the stall has lasted | 5.6 | 7.7 | 7.7 | 11.4 | 6.2 | 6.3 |
| Is not spent merely to avoid citing what rests on a suspect | 8.1 | 8.6 | 9.3 | 10.4 | 6.2 | 7.5 |
| Does not grow at all | 3.4 | 4.7 | 6.5 | 7.9 | 6.2 | 3.7 |

Only the last brings more than one seed within its bound, and [`spoil` and `seesaw` need the growth](../bugs/ordering/C5-waits-over-six-seconds.md#the-fix). Even then three fail, since the liars lead by chance.
Ending that takes [leaders whom nobody can foresee](../bugs/ordering/B3-liars-lead-every-third-round.md#what-is-left), or turns that cost less than three rounds.

## One seed of another kind
In seed 630054, at 16 validators with `--rigour cargo`, the leader was honest and heights went on. But beside the liars of `smuggle-twins`, seven honest validators were suspects 6 s after the last fault, and two
rounds took 0.7 s each. A batch waited beyond its bound of 2.1 s. At `8cac768`, with the bound lifted, the longest wait was 2.4 s. [The accusations were left over from a storm](../bugs/ordering/accusations-outlast-a-storm.md).

## One slow recovery
Seed 504419, at 31 validators with `--rigour stalls`, passed at `da41b2d`, but took 32 s to recover. Before the first height, ten validators had their clocks set back an hour for 1.7 s, just after they had started.
Once those were right again, the five honest ones signed nothing for 30 s, and the liars did not stand in for them. That is the length of [the trial of a leap](../bugs/time/A7-clock-jump.md), though no quorum's clocks had leapt.
[They could not tell that](../bugs/time/a-clock-put-right-is-on-trial.md).

## After the later fixes
| Commit | Seeds from | Sizes | Seeds | Failed `bounded_wait` |
| --- | ---: | --- | ---: | --- |
| `ecb2cd6` | 700000 | 4 to 31, and 4 to 17 | 1,064, and 2,996 | 711883, at 15 validators and `full`. It was [accusations that outlasted the faults](../bugs/ordering/accusations-outlast-a-storm.md). |
| `7329aad`, with the fix for that | 731000 | 4 to 31 | 542 | 732072, at 16 validators and `stalls`, with or without the fix. The liars of `cordon` were both primaries and the rotation's first two leaders, and a batch waited 6.1 s. That is [C5](../bugs/ordering/C5-waits-over-six-seconds.md). |

The first had about a thousand seeds of each rigour. The second had 323 of `full`, 134 of `stalls` and 85 of `cargo`. Nothing else failed.

## After the fixes to starts, drafts and fetching
**None of 2,677 fresh seeds failed.** That is short of 10,000, since the machine was busy. Nor does it show that the long waits are gone: at the first sweep's rate, about one would have failed.

Each seed from 1200000 to 1202676 drew its rigour and one of three ranges of sizes. So small committees prevail, and 448 seeds had over 17 validators.

| Commit | 4 to 31 | 4 to 17 | 4 to 10 | Failed |
| --- | ---: | ---: | ---: | --- |
| `b0dbb4c` | 434 | 415 | 424 | none |
| `60c5217` | 223 | 217 | 241 | none |
| `9c77440` | 24 | 27 | 23 | none |
| `57bcaa3`, the only one with the fixes for three halts in fetching | 235 | 207 | 207 | none |

Of those, 997 were `full`, 708 `cargo`, 649 `stalls` and 323 `modest`. In 9 a wait took over two thirds of its bound. The slowest recovery took 18.5 s of the 60 allowed, in seed 1201471 at 23 validators and `cargo`.
None of those was traced. The 2,028 seeds before `57bcaa3` did not find the three halts, which were shown at 64 validators.

## The last sweep
**Three of 12,107 fresh seeds waited beyond their bound, and none broke another promise.** The seeds were 1300000 to 1312106, drawn as above: 4,556 `full`, 3,061 `cargo`, 2,970 `stalls` and 1,520 `modest`.
Fixes were still landing, so no one commit had 10,000. Two small changes to catching up came after the last of them.

| Commit | 4 to 31 | 4 to 17 | 4 to 10 | Failed |
| --- | ---: | ---: | ---: | --- |
| `6daeed9` | 1,624 | 1,561 | 1,645 | 1302706 |
| `0a8b8a0` | 537 | 543 | 486 | |
| `4bf586d` | 266 | 252 | 303 | |
| `61dfa5f` | 768 | 808 | 809 | 1308497 |
| `bf04df2` | 825 | 828 | 852 | 1311592 |

All three fail alike at `6daeed9`, and are counted under [C5](../bugs/ordering/C5-waits-over-six-seconds.md). The simulator stops at the bound, and they were not played on without it, so their whole waits are not known.

| Validators, seed, rigour | Bound | Where the time went, by one honest validator's trace or two |
| --- | ---: | --- |
| 10, 1302706, `stalls` | 6 s | `cordon`. Both primaries were liars, and so were three of the first six leaders in the rotation. Its rounds then grew from 0.4 s to 1.1 s. |
| 5, 1308497, `cargo` | 1.9 s | The liar withheld a vertex that one honest leader had cited, so the rest could not cite that leader. Two of its slots were skipped, and one round took 0.9 s. Heights had just resumed. |
| 20, 1311592, `cargo` | 2.1 s | The liars shunned the one primary, which was honest. Nothing of the waiting carrier's was ordered for 1.4 s, and the rotation took over. |
