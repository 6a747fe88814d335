# On the next core, liars that sign and do not answer keep a validator that lost its disk out

**State:** gone, with [the code that had it](../../decisions/230-one-core.md)
**Cost:** none

## How it showed
[Running the default core's tests on this preview](../../reviews/moving-the-tests-to-the-new-core.md) showed it.

## The cause
A validator that has forgotten needs `2f + 1` answers, and so one from a liar. The default core takes a fresh vertex for an answer, and the next core does not.

## The fix
None yet.

## The test
`liars_that_sign_and_do_not_answer_keep_nobody_out_on_the_next_core`, in `crates/validator/tests/validator/lost_disk.rs`, is expected to fail.
