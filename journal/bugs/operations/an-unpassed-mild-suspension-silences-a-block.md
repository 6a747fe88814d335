# A mild suspension that never passed let a restart free a blocked pledgee

**State:** mended
**Cost:** A councillor must meet or waive each suspension that it has signed and that could still pass, and not only a venue's latest.

## How it showed
An independent review of [the fix before](an-unpassed-resume-revives-a-stolen-key.md) had a council sign two suspensions of one venue in advance, `block` and then `keep`. Another decree passed after each. Then `block` passed, in heights that a restart lost. The councillor was asked only about `keep`, and the thief's pledgee emptied an account.

## The cause
A later note replaced an earlier one once a proved state was as late as both. But a suspension that is signed in advance can pass after that state.

## The fix
No note is replaced while that state says that its suspension could still pass. A `resume` already had that rule, and both now share it. Other decrees are void once their serial is used.

## The test
`a_mild_suspension_that_never_passed_silences_no_earlier_one` in `crates/hand-over/tests/hand_over/picking.rs`.
