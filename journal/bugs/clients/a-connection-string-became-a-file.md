# A connection string became a file that was named after its password

**State:** mended
**Cost:** a file whose name looks like a connection string needs `./` before it

## How it showed

`tidewater index --books "host=db password=s3cret"` exited with 0, and made a SQLite file of that name.

## The cause

Whatever did not begin with `postgresql://` was a file's name.

## The fix

Text that is empty, or has a `=`, a scheme or a login before its first `/`, is never a file. PostgreSQL's settings now connect, and the rest is `bad_books`.
That error quotes nothing. It is raised on connecting, since the parser of flags would print the value, and the driver's parser would print parts of it.

## The test

`a_connection_string_never_becomes_a_file_and_is_never_shown` in `crates/cli/tests/venue.rs`.
