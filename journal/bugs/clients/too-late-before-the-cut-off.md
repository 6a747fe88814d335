# A cycle was withdrawn as `too_late` hours before its cut-off

**State:** mended
**Cost:** none

## How it showed

An independent test of the clients gave a large cycle a lifetime of 5 s and a cut-off five hours away. It was
withdrawn for good, with 11,264 of 200,000 lines paid. A second test found that a late, half-paid cycle on pruned
history was never withdrawn.

## The cause

Every expiry was taken for the cut-off's. On pruned history the expiry became `not_held` before anything saw it.

## The fix

A cycle is late only if a certified header is stamped after the cut-off. `resume` follows the same rule, and so does a
pruned cycle.

## The test

`a_lifetime_that_ends_before_the_cut_off_leaves_the_id_open` and
`a_cycle_that_is_resumed_after_its_cut_off_is_withdrawn`, in `crates/node/tests/api`.
