# An honest holder of parcels that had once been down was never asked again

**State:** mended
**Cost:** none

## How it showed
Seeds 1018611 at 31 validators and 1013402 at 30 came to 88% and 78% of the simulator's bound on waiting. Their liars withheld parcels.

## The cause
Holders were asked in the order of how long each had last taken to answer. The only honest one had been down for 6 s, so it stayed behind liars that had been silent for less. Only the stall timer brought the heights.

## The fix
Among holders that are all slower than we would wait, the one that owes the fewest answers is asked first.

## The test
`a_holder_that_was_once_down_for_long_is_asked_before_one_that_is_silent_now`. Both seeds were run again, and keep their bound.
