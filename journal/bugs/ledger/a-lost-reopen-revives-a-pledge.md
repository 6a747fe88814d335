# A second restart that loses a `reopen` revives a pledge

**State:** limit. It is among [the limits](../../../docs/known-issues.md#limits)
**Cost:** the keeper must stay on hold until the pledgee or the council ends the pledge

## How it showed
In an independent test a keeper reopened, its pledge lapsed, and it spent. A second restart lost all three. Once it had reopened again, the pledgee took the money.

## The cause
The base still has the first hold, with its time, so the pledge has not lapsed. The state is the same as if the keeper had never reopened, and then [the pledgee must keep its collateral](../../decisions/250-a-restart-holds-every-venue.md). No rule can serve both.

## What helps
Nothing moves before the keeper reopens. `reopen --show` now leaves out pledges that have lapsed, so each one that it lists is in force.

## The test
`a_second_restart_that_loses_a_reopen_revives_no_pledge`, in `crates/ledger/tests/ledger/holds.rs`, is expected to fail.
