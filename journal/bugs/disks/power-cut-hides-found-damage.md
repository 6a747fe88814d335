# A power cut could hide damage that had been found

**State:** mended
**Cost:** Two syncs whenever the list of damaged heights changes.

## How it showed

An independent test of the store saw it by reading. After a power cut an archive with damaged heights could pass `/health`, until its scrubber came round to them again.

## The cause

The file `damaged-heights` was never synced.

## The fix

It is synced, with its name.

## The test

`a_power_cut_hides_no_damage_that_was_found` in `crates/store/tests/store/mending.rs`.
