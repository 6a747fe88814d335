# Statements `--to now` deadlocked on a pooler

**State:** mended
**Cost:** The server plans each statement anew.

## How it showed

An independent test of the books found it. Of 32 at once, about half failed after 60 s.

## The cause

Each held one session, always in a transaction, and waited for a second.

## The fix

A reader keeps its one connection, and holds no session between statements.

## The tests

`more_readers_of_postgresql_than_a_pool_has_sessions_do_not_wait_for_each_other`, in `crates/books/tests/books/hosted.rs`.
