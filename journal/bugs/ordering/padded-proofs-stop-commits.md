# On the next core, padded proofs stopped commits under honest leaders

**State:** mended
**Cost:** 64 bytes for each link of a proof

## How it showed
[An independent attack](../../reviews/padding-the-next-cores-proofs.md) stopped heights for 51 s at 64 validators, with no lying leader.

## The cause
A proof's links were unsigned, so liars could fill a true proof to the format's limit. A decision on a lower anchor needs more links, and so was never made.

## The fix
Each link carries its leader's signature, so a proof that anyone else has padded is invalid. A first mend accepted such proofs, and made the decision from the validator's own graph. That exception is gone.
[The decision](../../decisions/128-mending-the-third-attack.md) has the runs.

## The test
`padding::heights_go_on_though_liars_pad_their_proofs` and `puppets::a_proof_is_refused_if_its_leader_did_not_sign_a_link`, in the ordering crate.
