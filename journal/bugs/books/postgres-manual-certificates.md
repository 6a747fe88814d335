# Certificates made by PostgreSQL's own recipes were refused

**State:** mended
**Cost:** One more dependency, and about 100 lines that check a path.

## How it showed

An independent test of the books found it. `psql` connected, and the books blamed the client's key.

## The cause

The recipes make certificates of version 1, with the name only in the subject, or a server that is its own authority. The web's rules refuse all three.

## The fix

Such a certificate gets a second check, against authorities that the user has named. The client's is sent as it is. See [decision 162](../../decisions/162-postgresql-as-it-is-run.md).

## The tests

`crates/books/tests/books/certificates.rs` gives `psql` and the books the same cases.
