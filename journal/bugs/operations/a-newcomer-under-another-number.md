# A newcomer that was set up under another number halted the chain

**State:** mended
**Cost:** a newcomer counts only once it has executed the height of its decree

## How it showed
An independent test of the operators' tools set a key up as number 4, and had the council seat it as 5. A second `setup --number 5` said "validator 5" and changed nothing. The newcomer was counted as ready, took itself for unseated in the new epoch, and with one of four down the chain stopped.

## The cause
Peers know a validator by its key, but its own number comes from its config. Nothing compared the two.

## The fix
A newcomer claims no height until it has seen a pending decree seat its key under its own number, so the decree waits, and `/health` says why. Stopping it on a mismatch would have left a race, since it is counted up to 64 heights before it sees the decree. `setup` refuses a number that contradicts the config.

## The test
`a_newcomer_that_was_set_up_under_another_number_holds_back_its_decree_and_not_the_chain`, in `crates/validator/tests/validator/turnover`, and `set_up_does_not_pass_a_newcomer_for_one_of_another_number`, in `crates/cli/tests/cli/ceremony.rs`.
