# Books made from an export took a false leap for a real one

**State:** mended
**Cost:** `index --history` may ask validators for headers. Books that leapt with none in reach can later fail with `books_ahead`.

## How it showed

An independent test of the books found it. An export ended in a spell of fast clocks, and books made from it dated payments 67 s late.

## The cause

The search for a setback ended with the export.

## The fix

It goes on through the validators' headers, unless the export outlasts the leap.

To wait for validators would stop an auditor who has only the export of a chain with a real outage. So with none in reach the books leap and note it, and close if a later height is set back into that leap.

## The tests

`booking_times_do_not_depend_on_where_the_indexer_or_an_export_stopped`, in `crates/cli/tests/following/books.rs`, and the test after it.
