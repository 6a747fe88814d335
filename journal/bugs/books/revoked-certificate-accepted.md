# A revoked certificate of PostgreSQL was accepted

**State:** mended
**Cost:** A variable that cannot be obeyed, such as `PGSERVICE`, now stops the command.

## How it showed

An independent test of the books found it. `psql` refused the server, and `index` wrote the books there.

## The cause

Only four `PGSSL` variables were read, and every other was ignored in silence.

## The fix

`sslcrl`, `sslcrldir`, the versions of TLS and the files in `~/.postgresql` are obeyed. One table lists every setting of `psql`, with what is done about it. See [decision 162](../../decisions/162-postgresql-as-it-is-run.md).

## The tests

`crates/books/tests/books/certificates.rs` gives `psql` and the books the same 20 cases.
