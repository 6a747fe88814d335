# A second restart that loses a `reopen` revives a pledge

**State:** mended
**Cost:** one side must give way, or the council decide

## How it showed
In an independent test a keeper reopened, its pledge lapsed, and it spent. A second restart lost all three. Once it had reopened again, the pledgee took the money.

## The cause
The base still has the first hold, with its time, so the pledge has not lapsed. The state is the same as if the keeper had never reopened, and then [the pledgee must keep its collateral](../../decisions/250-a-restart-holds-every-venue.md). We took it that no rule could serve both.

## The fix
Such a pledge is [disputed](../../decisions/360-a-pledge-that-ends-in-a-restart-is-disputed.md), and pays neither side.

## The tests
In `crates/ledger/tests/ledger/holds.rs`, `a_pledge_that_may_have_lapsed_in_lost_heights_pays_neither_side` and `across_any_restarts…`.
