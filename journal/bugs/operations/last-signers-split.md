# The last signers of a hand-over can split between two plans, and no command helps

**State:** limit
**Cost:** A split needs work by hand.

## How it showed

It is what [the council's picking of the plan](split-signers-stay-sealed.md) left. With no council, two validators of four sign each of two plans. Neither has a quorum, and every folder is sealed. Councillors who do not pass one file along can split in the same way.

The manual's way out is that everyone destroys every signed copy, and then removes the seals by hand. That is safe only if nobody keeps a copy.

## The cause

A signature lasts for ever, so whoever signs last must sign only once.

## Why it is a limit

Two things are promised. A quorum's signatures on a plan are a hand-over, to every client since protocol 10. And `f` liars cannot make two hand-overs end one epoch.

Let validators 0 and 1 sign plan A, and 2 and 3 plan B. For either to be completed, an honest signer of one must sign the other: say that 1 signs B. Now let 2 be a liar that has also signed A, and shown that to nobody. Validator 1 sees the same files, so it still signs B. Then 0, 1 and 2 have signed A, and 1, 2 and 3 have signed B. So no rule can end an even split and keep both promises. That was also found by trial: [ranked plans](../../decisions/165-a-split-ends-at-the-higher-plan.md) were built, ended the split, and [let a liar complete the other plan](left-plan-is-a-rival.md).

The same holds of councillors. They can split between two plans only if their threshold is above half by a whole councillor, as with 2 of 2 or 3 of 4. That is just when one who lies cannot yet make two plans pass, and a rule that moved the others would let it.

What is left is to keep a split from arising, by a round of ballots before any signature. Every operator of a chain with no council would then take one more step, and the documented ones would stop working. A council is that round already.

To refuse a plan from before the signer's latest report was also weighed. It makes splits of its own: two sign the first plan, two have reported again, and neither plan can be finished.

An independent review accepted the proof for an even split only. An uneven one is [an open bug](a-minority-of-signers-cannot-move.md).

## The test

`with_no_council_validators_that_split_evenly_come_to_one_plan`, in `crates/hand-over/tests/hand_over/picking.rs`, is expected to fail.
