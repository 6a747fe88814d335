# E1: `genesis.toml` was never synced

**State:** mended
**Cost:** two syncs for each file that is saved

## How it showed
`strace` of `setup` showed a write and a rename, and no sync. A loss of power soon after could leave the file empty, and the validator
would stop with `bad_genesis`.

## The cause
Files of settings were renamed into place with no sync. Files of accounts were synced, but not their folder.

## The fix
Both go through `publish`, which syncs the draft, renames it and syncs the folder. [Other files](../clients/saved-files-not-synced.md) were mended later.

## The test
`a_file_takes_its_name_only_once_it_is_synced`, in `crates/settings/src/file.rs`, gives the draft a file that refuses a sync.
