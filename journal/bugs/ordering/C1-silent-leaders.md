# C1: Silent leaders that were first in line made cycles wait 14.5 s, over and over

**State:** mended
**Cost:** protocol: more leaders get strikes, and the line for vacancies is drawn

## How it showed
The 49 validators that were first in line to lead behaved well, but sent nothing in rounds in which they had a slot. On real processes the longest cycle took 14.5 s at 150 validators, and 11.0 s at 64.
Half of all cycles in 100 s waited over 3.5 s. Liars that were picked at random had never shown it.

## The cause
1. The wait grew with each round since the last *committed* anchor, up to 3 s. So it also grew when every slot was skipped and nothing was undecided, and the next silent leader used it all.
2. Only the two primaries got a strike, though all eight leaders were skipped.
3. Vacancies were filled from one line, the same on every chain. So the stall came again until the liars were used up.

## The fix
1. Skipped rounds do not lengthen the wait.
2. Every leader of a wholly skipped round is replaced, and gets a strike.
3. The line is [drawn from the committed history](B3-liars-lead-every-third-round.md).

The same run at 64 real processes now has a longest cycle of 1.7 s. It is helped by the third, so the test gives the liars the whole of the actual leader set.

## The test
`cordoned::silent_leaders_that_are_first_in_line_keep_no_cycle_waiting_for_long` at 64 validators, which waited 8.2 s without the fixes. `skipped_rounds_do_not_lengthen_the_wait` and
`every_leader_of_a_wholly_skipped_round_loses_its_place` show the first two by themselves.

## What is left
A whole leader set of silent liars still costs one wait in each of eight rounds, which is 2.7 s. From the 13th round on, [lockstep](../../../docs/design/protocol.md) lengthens its pause whether slots are skipped or not,
since validators may differ on that. Silent leaders do not take a stall that far, since [the rotation has backups](dark-leaders-cost-a-round-each.md).
