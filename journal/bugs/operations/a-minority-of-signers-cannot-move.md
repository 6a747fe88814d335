# After an uneven split between two plans, the minority cannot move, though that is safe

**State:** open
**Cost:** A split needs work by hand.

## How it showed
An independent review checked [the proof that no command can end a split](last-signers-split.md), and found that it holds only for an even one. With five validators split three to two, no plan has four signatures. But the two could move, since even with a liar their plan has three. So could one of three councillors who must all sign.

## The cause
A last signer signs only once, whatever it is shown.

## What is left to try
Let a signer move once `2f + 1` have signed one other plan. That has not been attempted.

## The test
`with_no_council_two_validators_of_five_move_to_the_plan_of_the_other_three`, in `crates/hand-over/tests/hand_over/picking.rs`, is expected to fail.
