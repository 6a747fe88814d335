# At a first start, validators warned that right clocks were 57 years off

**State:** mended
**Cost:** none

## How it showed
At the first start of 150 validators in [the check](../../reviews/runs-of-the-check.md), 76 logged "this clock is far from the agreed time". No clock was wrong.

## The cause
The agreed time begins at the last height's, which is zero before the first. A validator warned once it had asked for 4 s and a quorum had answered, but it did so before it acted on the answers.
So whoever waited over 4 s for a quorum to come up warned, just before it took their time. A slow start after a stop would do the same.

## The fix
It acts on the answers first, and warns only if its clock is still far off.

## The test
`a_validator_that_waited_for_its_peers_warns_only_if_their_clocks_differ`, in `crates/validator/src/clock.rs`.
