# `migrate review` showed a repeated entry once

**State:** mended
**Cost:** none

## How it showed

An independent check edited a plan to repeat one series 1,024 times, and `review` took it.

## The cause

The charter was checked by its differences from the last, and some differences had no rule.

## The fix

[A plan carries its orders](../../decisions/142-a-plan-carries-its-orders.md), and every signer checks them by a decree's rules. Any edit of the charter is refused, by `review` too.

## The test

The second edit in `a_drafter_frees_no_id_that_the_venue_has_not_signed_for` in `crates/hand-over/tests/hand_over/members.rs`.
