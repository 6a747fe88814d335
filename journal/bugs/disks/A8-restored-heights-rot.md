# A8: Damage to restored history was never reported or mended

**State:** mended
**Cost:** none

## How it showed
An archive was rebuilt as the guide advises: a checkpoint first, then `history restore`. After four blocks of the restored history went bad,
30 heights were `not_held` for good, with no warning, though another archive held them.

## The cause
The store took every height below the first of its oldest *segment* for pruned. Restored heights are older than that, and lie in later
segments. So did heights that had been mended in beneath the oldest segment.

## The fix
A height that some index still names is never taken for pruned.

## The test
`damage_to_heights_that_were_restored_beneath_a_checkpoint_is_mended`, in `crates/store/tests/store/mending.rs`.
