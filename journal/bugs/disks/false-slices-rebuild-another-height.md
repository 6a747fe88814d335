# One false report had a net's height rebuilt without the net

**State:** mended
**Cost:** While a net is on its way, a report holds the heights since it began. A drafter keeps one state for each run of heights that joins no other.

## How it showed

An independent test of the operator's tools emptied the waiting slices in a liar's report. A signer that had lost its disk and one that had been down executed on that state, and with the liar they were a quorum. In a second run the liar reported only the newest height with its true state, and the height below was then in no honest log.

## The cause

No header covers the slices that wait. And the drafter kept only the highest state.

## The fix

A snapshot carries no slices. An honest reporter goes back to a height at which none waited, or to its last checkpoint, and the certified heights since then give them. The drafter uses the lowest state that leads to the base, and closes the graphs above every state that does not. A signer whose own graph would fill the gap below a plan asks for consent.

Always starting from a checkpoint would be a full proof, but every report would carry up to 4,096 heights. A liar's still lower state can differ only if the true run dropped slices for want of places, and a signer with its own ledger then refuses the plan.

## The test

`a_liars_state_hides_no_slice_that_waits` and `a_liar_that_reports_only_the_newest_height_strands_nobody`, in `crates/hand-over/tests/hand_over/rebuilding.rs`.
