# A restart ignored the proof of a suspension from a long fork's lost side

**State:** partly mended
**Cost:** None.

## How it showed
An independent test of the operator's tools suspended a stolen key, and then forked the chain with images for 400 heights. Only one validator's `epochs.json.council` was left of the suspension, and the councillor had lost its notes. The plan named no loss, and the thief reopened.

## The cause
A proof counted as lost only if it had more payments than the base, or if a header of the plan contradicted it.

## The fix
The state itself shows it: one of the base's epoch with more decrees than the base, or as many to another effect, cannot have led there. Drafters and signers both ask that. A lost side with fewer decrees than the kept one still shows nothing, and there only the councillors' notes speak.

## What is left to try
Ask a kept folder for its header at the proof's height, or refuse to draft while a proof cannot be placed. Neither has been attempted.

## The test
`a_restart_repeats_a_suspension_that_is_proved_far_below_its_base`, in `crates/hand-over/tests/hand_over/picking.rs`.
`a_restart_repeats_a_suspension_from_a_side_with_fewer_decrees`, beside it, is expected to fail.
