# An unseated validator aborted over its peers' clocks

**State:** mended
**Cost:** none

## How it showed
A review found it by reading, and an independent test showed it on six validators with clocks 30 ms apart. The one that a decree unseated ended with "two majorities share a clock", just when its peers might need its last heights.

## The cause
It kept the answers of all five who stayed, and added its own clock. That is six clocks for a majority of three, and two such majorities need not meet.

## The fix
The estimate gives `None` when no time is allowed, as it does with too few answers. Clearing the answers at the change would not have been enough, since a peer may answer a validator that has no seat.

## The test
`a_validator_with_no_seat_outlives_any_clocks_that_a_whole_committee_tells_it`, in `crates/validator/src/clock.rs`.
