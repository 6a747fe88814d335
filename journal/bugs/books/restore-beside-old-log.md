# A restored backup lost payments in silence

**State:** mended
**Cost:** Version 3 of the books. Each commit and each query makes a dozen more lookups, and the indexer counts up to one period's rows as it starts.

## How it showed

An independent test of the books found it. After a kill, a backup was copied over `books.db`. The books said that they were whole, and lacked every payment between the backup and the last checkpoint.

## The cause

SQLite laid the dead indexer's log over the older file. That gave the new height with the old rows, and nothing checked one against the other. A partial `pg_restore` leaves the same state.

## The fix

Each commit notes the last key of each table, and how far the main file had got without its log. Every reader and writer checks both, and fails with `books_damaged`. The manual says how to restore. See [decision 161](../../decisions/161-books-that-notice-a-bad-restore.md).

An independent test of the fix found two holes. Every file of version 2 counted as equally old, so its height now stands in. And after SQLite's own `.restore` the count could fall below the file's, which condemned sound books, so it now always passes that.

## The tests

`crates/books/tests/books/restoring.rs`, and the manual's own steps.
