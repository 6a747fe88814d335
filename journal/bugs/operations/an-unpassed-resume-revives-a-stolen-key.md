# A `resume` that never passed let a restart revive a stolen key

**State:** mended
**Cost:** If a suspension and its `resume` are both lost, and no report shows them, a councillor must waive the first.

## How it showed
An independent test of the operator's and the council's tools had two councillors of three suspend a key. One of them alone signed a `resume`. A restart lost the suspension, that councillor and the third signed it, and the thief emptied an account.

## The cause
To sign a `resume` erased the suspension's note, so one councillor overruled the threshold. An appointment's note went in the same way.

## The fix
A signature erases nothing. A later note replaces an earlier one only once a proved state, the base's or a report's, is at least as late. That state shows what became of both.

## The test
`a_councillor_calls_for_no_plan_that_drops_a_suspension_which_it_has_signed`, in `crates/hand-over/tests/hand_over/picking.rs`, expected the old behaviour, and now demands the refusal. `a_councillor_demands_nothing_that_a_decree_below_the_base_has_replaced` has the offices.
