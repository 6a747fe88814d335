# Equal movements of one net could not be told from a repeat

**State:** mended
**Cost:** each line of `statement`, and each movement of `/events`, has one more field

## How it showed

An independent test of the books found it by reading. `statement --cursor` repeats a height after a kill. A reader that dropped repeats by their position would drop the second of two equal trades in a net.

## The cause

Only the books numbered the movements of a transaction.

## The fix

A movement has the same `line` as in the books.

## The test

`equal_movements_of_one_net_have_the_lines_that_the_books_give_them`, in `crates/cli/tests/following/books.rs`.
