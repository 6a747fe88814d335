# `setup --archive` succeeded, and left a validator that prunes

**State:** mended
**Cost:** none

## How it showed
On a folder that had been set up before, `setup --archive` ended with 0, and the config still said `archive = false`. The operator would have learnt of it once history was gone.

## The cause
The flag was read only when a config was written, and a config that is there is kept.

## The fix
That now fails with `not_an_archive` before anything is changed, and says which line to edit.

## The test
`set_up_does_not_pass_a_validator_that_prunes_for_an_archive` in `crates/cli/tests/ceremony.rs`.
