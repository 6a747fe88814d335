# A pledge lapsed while its pledgee was held

**State:** mended
**Cost:** a pledgee that does not reopen keeps the account locked, until the council lifts its hold

## How it showed
In an independent test a keeper reopened at once, while its pledgee was still reviewing its rights. The pledge lapsed, and the pledgee could not have taken from it.

## The cause
Only the keeper's hold stopped a pledge's clock.

## The fix
[Either side's does](../../decisions/360-a-pledge-that-ends-in-a-restart-is-disputed.md).

## The test
`a_pledge_does_not_lapse_while_its_pledgee_is_held`, in `crates/ledger/tests/ledger/holds.rs`.
