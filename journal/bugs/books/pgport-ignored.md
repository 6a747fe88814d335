# `PGPORT` was ignored, so the books went to another server

**State:** mended
**Cost:** Books that were kept on port 5432 by this mistake need that port in their URL.

## How it showed

An independent test of the books found it. The URL named a host and no port.

## The cause

The driver's parser adds port 5432 to such a host. It also appends a second host or port, where `psql` replaces the first.

## The fix

The string is split into keywords first, and the environment fills those in. The driver reads the values.

## The tests

`the_server_is_the_one_that_psql_would_reach`, in `crates/books/src/database/connection_string.rs`.
