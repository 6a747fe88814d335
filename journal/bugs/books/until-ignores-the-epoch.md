# `--until height:H@E` ignored the epoch

**State:** mended
**Cost:** none

## How it showed

An independent test of the clients found it by reading. `index --until height:7@1` exited with 0 in epoch 0, and the books were then behind. With an ended epoch it waited for a height that was not needed.

## The cause

Only queries looked the epoch up.

## The fix

`index` and `history export` stop at that epoch's base if that is lower, and wait for an epoch that has not begun.

## The test

`a_height_of_an_ended_epoch_is_reached_at_that_epochs_base` and the test after it, in `crates/cli/tests/following/books.rs`.
