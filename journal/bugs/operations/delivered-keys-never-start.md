# Keys that were delivered as secrets founded a chain that never started

**State:** mended
**Cost:** one command, `genesis vouch`

## How it showed
In an independent test only `validator.key` reached each machine. `setup` took every folder for a lost disk, and said that it would catch up from the others. All four waited for ever, and the log's remedy ended in `no_base`.

## The fix
The folder in which a key was made vouches for one other. `setup` and the log say so. See [the decision](../../decisions/243-a-new-key-vouches-for-one-folder.md).

## The test
`a_key_is_new_in_the_one_other_folder_that_its_own_vouches_for` in `crates/cli/tests/cli/ceremony.rs`.
