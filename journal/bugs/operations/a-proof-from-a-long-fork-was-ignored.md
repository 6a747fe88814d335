# A restart ignored the proof of a suspension from a long fork's lost side

**State:** partly mended
**Cost:** A signer reads one header for each reported proof. If only its folder shows the fork, the plan must be drafted again with the suspension.

## How it showed
An independent test of the operator's tools suspended a stolen key, and then forked the chain with images for 400 heights. Only one validator's `epochs.json.council` was left of the suspension, and the councillor had lost its notes. The plan named no loss, and the thief reopened.

## The cause
A proof counted as lost only if it had more payments than the base, or if a header of the plan contradicted it.

## The fix
The state itself often shows it. One with more decrees than the base, or as many to another effect, cannot have led there. At first that was all, so a lost side with fewer decrees showed nothing, and neither did one whose kept side had since changed its epoch.

But each state also records when the council last suspended, resumed or rekeyed each venue. A true ancestor's records are all in the base, or replaced by later ones, and it has every one of the base's that is old enough. Drafters and signers both ask that, back to the last offline hand-over. So a lost suspension shows, unless the kept side has decided on that same venue under a higher serial.

For that case, and for an office, each signer also holds the proof against its own folder's header of that height.

## What is left
Neither the states nor any signer's folder may show the fork: the lost side has fewer decrees, every signer has pruned or lost that height, and the right was an office, or the suspension of a venue on which the kept side has decided since. Only the councillors' notes then speak.

To count each proof that nobody can place as lost was weighed, and not built. Any validator that has been away has such a proof, and a liar has them all. Each restart would then suspend the venues that were once resumed, and every issuer that was appointed since. The state could hold a digest of all its decrees, which takes a new protocol and a way to prove a prefix.

## The tests
In `crates/hand-over/tests/hand_over/picking.rs`, from `a_restart_repeats_a_suspension_that_is_proved_far_below_its_base` on. One shows that a true old proof suspends nobody. `a_signer_that_lacks_the_height_of_a_lost_proof_demands_its_suspension` is expected to fail.
