# One name stopped the books for good, in a database that is not UTF-8

**State:** partly mended: books that an earlier release began still stop
**Cost:** new books need a UTF8 database. Old ones in another encoding must be copied when they meet such a name

## How it showed

An independent test of the books kept them in a LATIN1 database, and had the council list "Złoty 2030". Every run then failed at that height as `database_failed`, of the class `retry`. Any venue could do the same to an auditor's books, with an unsigned decree.

## The cause

Nothing asked for the database's encoding.

## The fix

New books are refused there, as `bad_books`. Books that an earlier release began still open and go on, since refusing them would take away what works. At a name that they cannot hold they now fail as `bad_books`, and the message has the cure, `pg_dump OLD | psql NEW`. Escaping names was rejected: users' own SQL reads those columns.

## The test

`postgresql_in_latin1_gets_no_new_books_and_old_ones_go_on_or_can_be_moved` in `crates/books`. `old_books_in_postgresql_in_latin1_go_on_past_any_name` is expected to fail.
