# With `min_round_ms = 0`, a distant validator never caught up

**State:** mended
**Cost:** while a linked peer is over 8 rounds behind, or says so, rounds take at least the default 50 ms

## How it showed
An independent test of the core found it on real processes. Three near validators made 290 heights a second. The fourth, 280 ms away, stayed 100 to 150 heights behind after a restart.

## The cause
What a validator keeps for later is counted in rounds, and nothing tied a round to a round trip.

## The fix
A `min_round_ms` below the default holds only while every linked peer keeps up. Keeping more broadcasts would not have done: the far validator's own vertices would still be collected before they came.

## The test
`a_far_validator_catches_up_with_peers_that_set_no_least_round`, in `crates/validator/tests/validator/reading.rs`.
