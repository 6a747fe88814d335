# `migrate all` refused only after it had sealed every folder

**State:** mended
**Cost:** none

## How it showed

An independent test of the operator's tools found it on real processes. Three old images fork, and the side to keep is one validator that prunes. `migrate all --give-up` sealed all four folders, converted one, and then failed with `side_unknown`. A repeat with `--shared-to` finished it.

## The cause

It was a regression. `apply` had come to trust only the landmarks that `f + 1` reporters of the kept side have signed. The trial before the seal still used them all, and so placed a fork that `apply` could not.

## The fix

Both use the same landmarks.

## The test

`an_archive_whose_fork_cannot_be_placed_is_refused_before_anything_is_sealed` in `crates/hand-over/tests/hand_over/forks.rs`.
