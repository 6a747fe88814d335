# Ids that a range had ended stayed `unfinished`

**State:** mended
**Cost:** a lookup for each such id

## How it showed

An independent test of the clients saw them listed after `close_ids`.

## The cause

Ending a range never touched the journal.

## The fix

It records what took each unfinished id of the range.

## The test

`ids_that_are_closed_are_no_longer_unfinished`, in `crates/node/tests/api`.
