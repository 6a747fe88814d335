# In a stall, `statement` failed though it was given a height

**State:** mended
**Cost:** One kind of read, `as=page` in binary, can be of a lower height than before a restart.

## How it showed

An independent test of the books found it. All validators had restarted, and only two of four were back.

## The cause

A statement learns who keeps an account by a read, and a validator serves none until it has rejoined.

## The fix

Keepers never change, so a validator answers that one read from its last certified height.

The first try took that height from the cache, which is empty after a start. It passed only when the two happened to certify one more, so the test now begins with one validator.

## The tests

`a_statement_up_to_a_height_needs_no_validator_to_have_rejoined`, in `crates/cli/tests/books.rs`.
