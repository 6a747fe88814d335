# A revoked certificate of PostgreSQL was accepted

**State:** mended
**Cost:** A variable that cannot be obeyed, such as `PGSERVICE`, now stops the command.

## How it showed

An independent test of the books found it. `psql` refused the server, and `index` wrote the books there.

## The cause

Only four `PGSSL` variables were read, and every other was ignored in silence.

## The fix

`sslcrl`, `sslcrldir`, the versions of TLS and the files in `~/.postgresql` are obeyed. One table lists every setting of `psql`, with what is done about it. See [decision 162](../../decisions/162-postgresql-as-it-is-run.md).

An independent test held the first fix against `psql`, and found five faults, which are mended. The path ended at the first trusted certificate, so a revoked intermediate passed. An authority's own dates and uses were not checked. A list's scope was ignored. P-521 was refused. And `~/.postgresql` was skipped without `HOME`, which only that test covers.

## The tests

`crates/books/tests/books/certificates.rs` gives `psql` and the books the same cases.
