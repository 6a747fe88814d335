# A lying drafter counted a validator as present, and dropped what it had reported

**State:** mended
**Cost:** A plan that gives heights up carries every reported vertex and parcel once more. A liar's report can cost one more draft.

## How it showed

An independent test of the fixes to recovery made the one liar of four the drafter too. One disk was lost, and one validator had been down. In one run the drafter emptied the holder's report but for its token. In another it gave the plan a true state from the middle of a net, whose height was then rebuilt without the net. `review` showed nobody absent and no loss, a quorum signed, and the receipt was undone.

## The cause

A token bound nothing of its report, and a signer judged a plan by its own folder alone. No header covers the slices that wait.

## The fix

[Reports are signed, and the plan carries them](../../decisions/167-a-plan-carries-its-signed-reports.md). Every signer checks the plan against their heights, their graphs and their states' heights. [Leaving a whole report out](lying-drafter-outvotes-the-holder.md) was mended later.

## The test

`a_lying_drafter_finds_no_quorum_for_a_plan_that_drops_a_reported_receipt` and `a_lying_drafters_state_hides_no_slice_that_waits`, in `crates/hand-over/tests/hand_over/rebuilding.rs`. Each also tries the false plan with the true signatures.
