# A venue that a plan had once suspended blocked later plans

**State:** mended
**Cost:** none

## How it showed

An independent test of the mended hand-over suspended one of two venues by a plan, and resumed it by a decree. A later recovery was refused, as leaving no venue with a working key.

## The cause

[The new check of orders](../../decisions/142-a-plan-carries-its-orders.md), where it lacked the base's state, counted earlier plans' suspensions and knew of no decree.

## The fix

Without that state, nobody is taken to be suspended. Validators still check with it.

## The test

`a_venue_that_a_plan_suspended_and_a_decree_resumed_can_carry_the_next_decree` in `crates/hand-over/tests/hand_over/members.rs`.
