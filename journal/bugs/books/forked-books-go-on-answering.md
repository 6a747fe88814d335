# Books went on answering after `index` had met a fork

**State:** mended
**Cost:** the winning side's books answer nothing either, until the chain goes on

## How it showed

An independent test of the clients found it by reading. `index` failed with `forked`, and `books statement` then exited with 0, and showed a payment that the other side lacks.

## The cause

Only a hand-over that gave the books' history up closed them.

## The fix

Whenever `index` fails with `forked`, it notes that in the books, and queries fail with that code. The next height from the validators clears the note. At first any height did, and an independent test reopened the lost side's books from its own export. Closing them for good would have cost the winning side its books.

## The test

`books_that_have_met_a_fork_answer_only_once_their_side_goes_on`, in `crates/cli/tests/following/books.rs`.
