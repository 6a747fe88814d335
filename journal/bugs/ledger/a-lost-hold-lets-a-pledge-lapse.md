# A second restart that loses a whole hold lets a pledge lapse

**State:** limit. It is among [the limits](../../../docs/known-issues.md#limits)
**Cost:** the pledgee loses its collateral, as if the chain had been down from the first restart to the second

## How it showed
In an independent test a pledge's time passed while its keeper was held. A second restart went back to the first one's base. The pledge had
then lapsed, though no hold had been lifted.

## The cause
A hold's time is that of its first height, and every such height was lost. The state is the same as if the keeper had reopened, seen the pledge
lapse, and spent. To date a hold from its base would instead revive every pledge that lapsed in lost heights, at any restart, which is
[the opposite fault](a-lost-reopen-revives-a-pledge.md) and a commoner one.

## What helps
A base at or after the first height of the hold keeps its time.

## The test
`a_second_restart_that_loses_the_whole_hold_lets_no_pledge_lapse`, in `crates/ledger/tests/ledger/holds.rs`, is expected to fail.
