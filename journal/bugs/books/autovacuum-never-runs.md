# PostgreSQL never vacuumed the books

**State:** mended
**Cost:** The indexer needs two connections.

## How it showed

An independent test of the books found it. After 40,000 entries the statistics showed none.

## The cause

A session reports its counts only when it is idle outside a transaction, and ours never was.

## The fix

The lock has a connection of its own, and the other is idle between commits. See [decision 162](../../decisions/162-postgresql-as-it-is-run.md).

## The tests

`postgresql_counts_a_running_indexers_rows_for_autovacuum_and_may_publish_them`, in `crates/books/tests/books/hosted.rs`.
