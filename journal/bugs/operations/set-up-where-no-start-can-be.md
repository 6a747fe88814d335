# `keygen` and `setup` succeeded where the validator could never start

**State:** mended
**Cost:** a real validator's key cannot be made on a file system with no times of birth, even to be moved later

## How it showed
[By reading](../../reviews/attacking-the-watermark.md). On a file system with no times of birth both commands succeeded, and the first start [was refused](../disks/copies-pass-for-images.md).
By then the genesis was signed. The folder had to be moved, and so counted as a lost disk. More than `f` of those would keep a new chain waiting for the override.

## The cause
Only the start looked.

## The fix
Both fail with `data_folder_no_times_of_birth`: `keygen` before it saves a key, and `setup` before it uses up the proof that the key is new. Venues' keys and test chains are not affected.

## The test
`a_real_validator_is_neither_made_nor_set_up…` in `crates/cli/tests/ceremony.rs` fails without the fix. It hides the times by a preloaded `statx`.
