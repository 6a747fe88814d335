# An archive with one other to ask takes longer to return than it was away

**State:** open
**Cost:** none yet

## How it showed

It is what [B9](B9-archive-never-catches-up.md) left. An archive takes no checkpoint, so once the others have pruned, it must fetch every height from another archive.

In a script at 150 validators it fetches 13 heights a second, while the chain makes nine.

## The cause

A validator divides what it serves among all its peers, whether or not they ask. Among 150, one peer gets about 1.3 MB/s, and at full load the chain grows by 0.9.

## What is left to try

Nothing was built. A peer could be lent the shares that nobody uses. Until then, run three archives or more, or give the returning one an export by `history restore`.

## The test

`an_archive_with_one_other_to_ask_returns_in_less_time_than_it_was_away`, in `crates/validator/src/finality/catch_up/tests/heights.rs`, is expected to fail.
