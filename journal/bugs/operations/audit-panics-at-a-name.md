# A file's name made `audit` panic

**State:** mended
**Cost:** none

## How it showed
On a folder with only `000000/0-0.log.zst`, `audit --history` panicked. Whoever hands over the files is not meant to be trusted.

## The cause
The last height is taken from the names. With 0 nothing was read, and the summary expected a header.

## The fix
A name that begins at 0, or ends before it begins, is `bad_history` for every reader.

## The test
`a_file_whose_name_gives_no_heights_is_named` in `crates/cli/tests/history.rs`.
