# A net was netted in parts because its journal held a signing that allowed them

**State:** mended
**Cost:** none

## How it showed
An independent test of the fix for [nets in slices](../ledger/net-in-slices.md) tried a ring with `--in-parts` in an outage, and repeated it without. 97,496 of 100,000 trades failed. A first try by the release of protocol 10 did the same.

## The cause
Both signings have one digest, so the journal's batches were sent as they were.

## The fix
They are signed again as slices if the journal has no receipt, and the chain can commit the net whole. A first signing that did reach a validator can still commit first.

## The test
`a_net_that_was_signed_in_parts_and_reached_nobody_is_repeated_whole`, in `crates/cli/tests/netting.rs`.
