# A venue that had freed ids was not told how to join a successor

**State:** mended
**Cost:** none

## How it showed

An independent test of the operator's tools founded a successor from the venues' present contributions. One had been made with `--free-from`, and was refused with no way forward.

## The cause

The contribution's signature covers `free_from`, and a genesis has no place for that. Neither the error nor the manual said so.

## The fix

Both now tell the venue to make a key for the new chain. The genesis keeps its format.

## The test

`a_venue_whose_key_frees_ids_is_told_how_to_found_a_chain` in `crates/cli/tests/ceremony.rs`.
