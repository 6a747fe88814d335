# With a wrong clock, `books` called an old balance current

**State:** mended
**Cost:** While the clocks differ, no answer of `books` is called current.

## How it showed

An independent test of the clients read a replica that was 8 s behind, with a clock that was 30 s slow. `--at now` said `current`, and lacked a payment whose receipt it held.

## The cause

Books that were already ahead of the clock counted as current once their time rose.

## The fix

They never do. A clock that is slow by less than the books lag still goes unseen: `books` uses no network, and a replica that is 8 s behind, read with a clock that is 8 s slow, shows just what current books showed 8 s earlier.

## The test

`books_that_are_ahead_of_the_clock_are_not_called_current_though_their_time_rises`.
