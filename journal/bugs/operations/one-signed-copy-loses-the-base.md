# One liar's copy of the plan left the honest without the base

**State:** mended
**Cost:** none

## How it showed

An independent test of the operator's tools cut the lower heights from the signed copy that was listed first. The honest folders were converted without the base, and the chain stood.

## The cause

The digest does not cover the heights, and `apply` took them from the first copy alone.

## The fix

`apply` joins the true heights of all copies. A folder that was converted without the base takes it when `apply` is repeated with the plans.

## The test

`a_liars_copy_of_the_plan_keeps_no_folder_from_the_base` and the next in `crates/hand-over/tests/hand_over/converting.rs`.
