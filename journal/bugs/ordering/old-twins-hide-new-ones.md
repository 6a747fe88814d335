# On the next core, a proof of old twins hid new ones from the leader

**State:** mended
**Cost:** none

## How it showed
[A review](../../reviews/padding-the-next-cores-proofs.md) suspected it by reading, and a scripted test confirmed it.

## The cause
A validator recorded no twins of an author against whom it held a proof, and showed the leader one proof against each author in a term. A liar could first show it twins that were about to lapse, and then equivocate unreported for the rest of that term.

## The fix
Twins that are over 10,000 rounds newer replace a proof that the chain lacks, and are shown again. Replacing it by any newer twins would let liars make every follower send the leader a proof eight times a second.

## The test
`puppets::the_leader_is_shown_new_twins_though_old_ones_came_first`, in the ordering crate.
