# After an uneven split between two plans, the minority cannot move

**State:** open
**Cost:** A split needs work by hand.

## How it showed
An independent review checked [the proof that no command can end a split](last-signers-split.md), and found that it holds only for an even one. With five validators split three to two, no plan has four signatures. It held that the two could move, since even with a liar their plan has three.

## The cause
A last signer signs only once, whatever it is shown.

## Why the obvious rule forks
It was to let a signer move once `2f + 1` have signed one other plan. Take five validators, of which 0 and 1 have signed A, and 2 and 3 have signed B. Validator 4 lies, and signs both. It shows validator 0 a B with three signatures, and validator 2 an A with three. Each sees just the uneven split of the review, and moves. Both plans then have four signatures. Any rule that moves every such minority on the signatures alone does this, so it was not built. An independent review has checked this. The same happens among three councillors who must all sign, if one lies.

## What is left to try
To move only towards the plan with the higher digest ends half of the splits. To end all, the majority must first promise to stay, by a second signature that its folders remember, and a signer moves only on `2f + 1` such promises. That is a new step and a new seal, and has not been attempted.

## The test
`with_no_council_two_validators_of_five_move_to_the_plan_of_the_other_three`, in `crates/hand-over/tests/hand_over/picking.rs`, is expected to fail.
