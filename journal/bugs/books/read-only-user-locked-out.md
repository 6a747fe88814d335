# One query with `sqlite3` locked read-only users out

**State:** mended
**Cost:** Such a query fails, and must be repeated, if an indexer starts and changes the file during one of its statements.

## How it showed

An independent test of the books found it. The reader could not write to the folder.

## The cause

`sqlite3` deletes the log's files as it closes, and the reader could not make them.

## The fix

With no log, the main file is whole. The reader opens it alone, checks after each statement that it has not changed, and opens it again once there is a log. Leaving WAL mode at a clean stop would not help after a kill, and a long reader could then keep the indexer from starting.

## The tests

`a_reader_that_cannot_make_the_log_reads_without_it_until_there_is_one`, in `crates/books/tests/books/restoring.rs`.
