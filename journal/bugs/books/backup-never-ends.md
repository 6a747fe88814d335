# The manual's backup never ended

**State:** mended
**Cost:** None.

## How it showed

An independent test of the books found it. `sqlite3 .backup` had written 80 GB for books of 1.7 GB.

## The cause

It starts again at each commit, and even an idle chain brings two a second.

## The fix

The manual says `VACUUM INTO`, which reads one snapshot. It copied those books in 4.5 s beside the indexer.

## The tests

The manual's own steps, and `a_dump_of_postgresql_beside_the_indexer_catches_up_once_it_is_restored` in `crates/cli/tests/books.rs`.
