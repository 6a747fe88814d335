# A clock that was put right kept its validator silent for 30 s

**State:** mended
**Cost:** none

## How it showed
A validator started with its clock at the time of its last height, as a machine with no battery does, and the clock was then put right. It signed nothing for 30 s.
Beside `f` dead validators the chain stopped for as long. The simulator's seed 9600007 at 15 validators, with `--rigour full`, took 31 s to recover from its clock faults.

## The cause
[A7's fix](A7-clock-jump.md) puts every leap of a quorum's clocks on trial, so that it cannot take the chain's time ahead. It did so even when the chain's time was there already.

## The fix
The part of a leap that the last certified time has reached needs no trial. A quorum must still bear it out, or `f` liars and one clock that creeps ahead could pull the chain after them.

## The test
`a_clock_that_leaps_to_the_time_of_the_chain_does_not_stop_it_beside_f_dead` in `crates/validator/tests/validator/clocks.rs`. The seed now recovers in 1.4 s.
