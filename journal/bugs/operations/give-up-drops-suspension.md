# A `--give-up` below a suspension let a thief empty the account

**State:** mended
**Cost:** A plan that suspends a venue has a new field, which earlier releases cannot read.

## How it showed

An independent test gave up a suspension's height, and passed the decree again at once. The thief's waiting debit came first in 3 runs of 3.

## The cause

A suspension lived only in the ledger, and a hand-over took no such order.

## The fix

A plan takes `suspend`, which holds from the first new height. The drafter adds one for each key that a report proves to be suspended in the discarded history.

## The test

`a_suspension_holds_from_the_first_height_if_its_decree_is_given_up_or_a_plan_orders_it` in `crates/hand-over/tests/hand_over/members.rs`.
