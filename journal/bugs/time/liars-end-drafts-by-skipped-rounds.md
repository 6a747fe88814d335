# Liars could end every draft by making one validator skip rounds

**State:** mended
**Cost:** none

## How it showed
Clocks were right and nobody started again. One liar of four always reported lost time, and one validator was cut off for 6 s in every 8. None of three drafts that were held for 16 s committed.
Liars need no cut: under the simulator's saved attacks, honest validators skipped 33 to 66 rounds seven times.

## The cause
A validator that had skipped 32 rounds [reported lost time](a-start-forgets-lost-time.md). With `f` liars that made a standstill.

## The fix
It reports nothing. A height whose time was ahead had `f + 1` honest signers, and their reports are enough. At first it still held drafts back for 16 heights, but [a quorum's acknowledgements](cut-off-validators-take-an-old-draft.md) have made that needless.

## The test
`a_liar_and_a_validator_that_is_often_cut_off_end_no_draft` in `crates/validator/tests/validator/drafts/ended.rs`. In `drafts.rs`, `two_that_were_cut_off_for_many_rounds_do_not_help_liars_to_an_old_draft` shows that no old draft gets through.
