# A lost machine kept PostgreSQL books locked for two hours

**State:** mended
**Cost:** An indexer that is paused for 45 s loses its lock, and fails at its next commit.

## How it showed

An independent test of the books found it. The server got no word that the connection had ended.

## The cause

The lock lasted as long as the session, whose timeout the indexer turned off.

## The fix

The lock belongs to a transaction that the server ends after 45 s of silence, and a thread speaks every 5 s. Unlike TCP's probes alone, that works through a pooler.

## The tests

`postgresql_frees_the_lock_of_an_indexer_that_has_gone_silent`, in `crates/books/tests/books/hosted.rs`.
