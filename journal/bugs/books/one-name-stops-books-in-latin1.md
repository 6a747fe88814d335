# One name stopped the books for good, in a database that is not UTF-8

**State:** mended
**Cost:** new books need a UTF8 database. In old ones of another encoding, users' own SQL sees such a name escaped

## How it showed

An independent test of the books kept them in a LATIN1 database, and had the council list "Złoty 2030". Every run then failed at that height as `database_failed`, of the class `retry`. Any venue could do the same to an auditor's books, with an unsigned decree.

## The cause

Nothing asked for the database's encoding.

## The fix

New books are refused there, as `bad_books`. Books that an earlier release began still open and go on, since refusing them would take away what works. A character that they cannot hold is written as JSON's escape, which leaves a JSON column's value as it was. An asset's name becomes a JSON string with a note after it, which is longer than any name that can be listed, so no venue can imitate it. Only the server knows its encoding's characters, so each is tried once under a savepoint.

The first mend only named the cure, `pg_dump`, since users' own SQL reads those columns. But it reads nothing new from books that have stopped.

## The test

`postgresql_in_latin1_gets_no_new_books_and_old_ones_go_on_or_can_be_moved` and `old_books_in_postgresql_in_latin1_go_on_past_any_name` in `crates/books`.
