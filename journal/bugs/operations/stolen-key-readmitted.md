# A hand-over admitted a replaced key as a new venue

**State:** mended
**Cost:** none

## How it showed

An independent test re-keyed a venue and admitted its stolen key in one plan. The thief read and submitted again.

## The cause

A plan's own copy of the rules looked for a key's other holders only in the new charter.

## The fix

[A plan carries its orders](../../decisions/142-a-plan-carries-its-orders.md), and every signer checks them by a decree's rules. A key that any earlier epoch gave a venue is refused as well.

## The test

`a_replaced_key_comes_back_neither_at_once_nor_later` in `crates/hand-over/tests/hand_over/members.rs`.
