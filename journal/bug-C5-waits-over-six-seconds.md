# C5: Liars can make a cycle wait for longer than 6 s

**State:** partly mended
**Cost:** none beyond that of lockstep

## How it showed
On real processes at 150 validators, the longest cycle took 7.9 s under `spoil`, and 6.1 s under a mix of the first eight liars.

```sh
tidewater-lab generate spoil w --seed 7106 --seconds 60
```

## The cause
By reading: the wait grew to 3 s a round while a height was overdue, and a lying leader then used all of it. The run itself was not traced.

## The fix
The wait grows to 1 s at most, and [lockstep](bug-B4-halt-after-an-absence.md) takes over from there. These are the longest cycles in the simulator, in ms.

```sh
tidewater-lab measure spoil seesaw --validators N --scaled --rate 200 --seconds 12 --fault-at-s 1
```
| `N` | `spoil` | `seesaw` |
| --- | ---: | ---: |
| 64, seeds 0 to 3 | 3,662 | 3,188 |
| 100, for 9 s | 3,121 | 3,537 |
| 150 | 3,417 | |

## The test
`heights_go_on` holds both liars to 5 s.

## What is left
**The first case has not been run again on 150 real processes.** The one run at 64 was on a machine with a load of nine times its cores. It kept every promise, and its longest cycle took 33 s.

Six seconds is not a bound. Once liars have left the scheduled slots undecided, the stall goes on for as long as every third leader of the rotation is a liar. A third of the validators, picked at random, lead three such turns about once in 27 times.
A cycle then waited 14.5 s at 31 validators. `liars_that_happen_to_lead_three_turns_keep_no_cycle_waiting_for_long` is expected to fail.
The pause cannot stay short meanwhile, since a validator cannot tell a lying leader from an honest one whose votes the liars delay.
