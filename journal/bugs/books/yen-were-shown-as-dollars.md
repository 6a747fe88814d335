# Books from whole history and a venue's opening showed yen as dollars

**State:** mended
**Cost:** A venue's books no longer show other venues' legs of a private height, even where they could.

## How it showed

An independent test of the books indexed an auditor's export with one venue's opening. `books reference` showed 500 JPY as 5.00 USD.

## The cause

The books trusted their runs of other venues' assets unless they had entered a view. That opening has gaps.

## The fix

What is hidden follows from the chain, and not from how the books were made: other venues' accounts, from the first private height on. The indexer notes that height when it opens the books, which also mends those that exist.

## The tests

`a_venues_books_of_a_private_chain_are_the_same_from_whole_history` in `crates/cli/tests/cli/venue/answers.rs`.
