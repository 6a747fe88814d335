# The last signers of a hand-over can split between two plans, and no command helps

**State:** open
**Cost:** none yet

## How it showed

It is what [the council's picking of the plan](split-signers-stay-sealed.md) left. With no council, two validators of four sign each of two plans. Neither has a quorum, and every folder is sealed. Councillors who do not pass one file along can split in the same way.

The manual's way out is that everyone destroys every signed copy, and then removes the seals by hand. That is safe only if nobody keeps a copy.

## The cause

A signature lasts for ever, so whoever signs last must sign only once.

## What is left to try

Nothing was built. Ballots among the last signers would do when all of them answer. [Ranked plans](../../decisions/165-a-split-ends-at-the-higher-plan.md) were such a rule, and failed beside one lost signer. [Decision 255](../../decisions/255-the-council-picks-the-plan.md) has the other options.

## The test

`with_no_council_validators_that_split_evenly_come_to_one_plan`, in `crates/hand-over/tests/hand_over/picking.rs`, is expected to fail.
