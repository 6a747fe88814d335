# Booking times depended on where the indexer stopped

**State:** mended
**Cost:** Books that were misdated in this way stay so, until they are rebuilt.

## How it showed

An independent test of the books found it. Clocks were 70 s fast for a while. Books that stopped in that spell dated a later payment 55 s late.

## The cause

The height at which a leap ends was kept only in memory.

## The fix

That height is no longer needed. A header that was booked before its own time shows that a leap is still open, and the books store both.

## The tests

`booking_times_do_not_depend_on_where_the_indexer_or_an_export_stopped`, in `crates/cli/tests/following/books.rs`.
