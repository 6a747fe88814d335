# A second restart that loses a whole hold lets a pledge lapse

**State:** mended
**Cost:** one side must give way, or the council decide

## How it showed
In an independent test a pledge's time passed while its keeper was held. A second restart went back to the first one's base. The pledge had
then lapsed, though no hold had been lifted.

## The cause
A hold's time is that of its first height, and every such height was lost. The state is the same as if the keeper had reopened, seen the pledge
lapse, and spent. To date a hold from its base would instead revive every pledge that lapsed in lost heights, at any restart, which is
[the opposite fault](a-lost-reopen-revives-a-pledge.md) and a commoner one.

## The fix
Such a pledge is [disputed](../../decisions/360-a-pledge-that-ends-in-a-restart-is-disputed.md), and pays neither side.

## The tests
In `crates/ledger/tests/ledger/holds.rs`, `a_pledge_that_may_have_lapsed_in_lost_heights_pays_neither_side` and `across_any_restarts…`.
