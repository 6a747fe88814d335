# The books said that a venue which does not exist held nothing

**State:** mended
**Cost:** one more column in the table `books`. In books that were started without it, a real venue gets the error too if neither it nor a later one has had an account

## How it showed
`books balances` with a mistyped venue printed an empty table, and ended with 0.

## The cause
The books did not count the venues, and a query that found no account was taken for an answer.

## The fix
The books note how many venues the chain has. Any other is `unknown_venue`, and a real one with no account has an empty table.

At first they went by the accounts alone, and so refused a real venue after the last that had one. Books from before the column still do, since the schema's version was not raised for it.

## The test
`a_venue_that_the_books_do_not_know_is_not_said_to_hold_nothing`, `a_venue_with_no_account_holds_nothing…` and `the_last_venue_holds_nothing…` in `crates/books/tests/books/answers.rs`, for both databases.
