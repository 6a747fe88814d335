# A publication for logical replication stopped the indexer

**State:** mended
**Cost:** None.

## How it showed

An independent test of the books found it. Every commit failed after `CREATE PUBLICATION … FOR ALL TABLES`.

## The cause

Two tables that each commit changes have no key.

## The fix

Both have `REPLICA IDENTITY FULL`.

## The tests

`postgresql_counts_a_running_indexers_rows_for_autovacuum_and_may_publish_them`, in `crates/books/tests/books/hosted.rs`.
