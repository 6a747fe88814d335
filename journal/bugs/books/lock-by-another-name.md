# A symbolic link got round the lock on SQLite books

**State:** mended
**Cost:** None.

## How it showed

An independent test of the books found it. Two indexers ran, until one failed on a key.

## The cause

The lock was named after the path as it was given.

## The fix

The path is resolved first. `:memory:` and `file:books.db` are thus also plain files.

## The tests

`a_symbolic_link_does_not_get_round_the_lock`, in `crates/books/tests/books/restoring.rs`.
