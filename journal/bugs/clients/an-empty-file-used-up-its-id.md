# An empty cycle file used up its id

**State:** mended
**Cost:** a script that submits empty files on purpose must write one `noop`

## How it showed

`tidewater submit` of an empty file printed "1 ok". The real file then got `id_reused`. An empty file is what a failed export leaves.

## The cause

An empty cycle is one `noop`, so that a quiet cycle leaves no gap among the ids. The command did not tell an empty list from an empty file.

## The fix

`submit` and `cosign draft` refuse a file with no transactions. An explicit `noop` has the digest that the empty file had, so such an id can still be repeated.
The libraries still take an empty list, which a program makes on purpose. A file that is cut short between two lines cannot be told from a whole one.

## The test

`an_empty_file_leaves_the_id_for_the_real_one` in `crates/cli/tests/venue.rs`.
