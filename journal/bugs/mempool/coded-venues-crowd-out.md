# With coded parcels, a few hostile venues crowd out the others

**State:** gone, with [the code that had it](../../decisions/230-one-core.md)
**Cost:** none yet

## How it showed
A review of the design predicted it. Among 31 simulated validators, a relayed payment waited 20 rounds beside four hostile venues, and at most three beside one.

## The cause
Each venue may waste a quarter of a relay's budget, so four leave nothing. Vertices and reserves are overbooked too.

## The fix
None has been tried.

## The test
`four_venues_that_waste_a_relays_budget_delay_no_other_there`, in `crates/parcels/tests/parcels/relays.rs`, is expected to fail. No test fills the vertices or the reserves.
