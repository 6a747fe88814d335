# The books said that a venue which does not exist held nothing

**State:** mended
**Cost:** in the whole chain's books, a real venue gets the error too if neither it nor a later one has had an account

## How it showed
`books balances` with a mistyped venue printed an empty table, and ended with 0.

## The cause
The books do not list the venues, and a query that found no account was taken for an answer.

## The fix
A venue after the last that has an account at any height is `unknown_venue`. At first every venue with no account was, though a later one's account shows that it exists. One whose first account is opened after the moment that was asked for still has an empty table.

## The test
`a_venue_that_the_books_do_not_know_is_not_said_to_hold_nothing` and `a_venue_with_no_account_holds_nothing…` in `crates/books/tests/books/answers.rs`, for both databases.
