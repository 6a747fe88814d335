# Books of version 2 that were restored in part looked whole to a query

**State:** mended
**Cost:** Until `index` upgrades them, each query counts the open period's rows, and may pass over a table.

## How it showed

The manual admitted it, and a review of the project's records listed it.

## The cause

They note no last rows. A query looked only for empty tables, among the latest transactions, while the indexer also counted rows.

## The fix

A query makes the indexer's checks. To refuse such books until they are upgraded would have stopped readers who cannot write.

## The tests

`books_of_version_2_that_lack_their_last_rows_answer_no_query` in `crates/books/tests/books/restoring.rs`.
