# `draft --height` reached back only 256 heights

**State:** mended
**Cost:** none

## How it showed

A review of the design found it, and an independent test repeated it on real processes. Every folder held the height, and the draft failed with `no_base`.

## The cause

A report held its last 256 heights, and had no way to end earlier.

## The fix

`report` takes `--height`, and `migrate all` passes its own on. The error says so.

## The test

`a_chosen_height_is_never_taken_from_the_side_that_was_not_listed_first` in `crates/hand-over/tests/hand_over/forks.rs`.
