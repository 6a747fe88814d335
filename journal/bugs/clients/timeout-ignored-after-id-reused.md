# The command ignored `--timeout` for an id of which its journal had only one receipt

**State:** mended
**Cost:** none

## How it showed

An independent check drafted a trade under an id that another machine gave to a cycle of two batches, and was told `id_reused`. With the chain down,
`submit --timeout 1` of that cycle then waited for ever, and held the journal.

## The cause

The command set no time limit for a finished id, since the journal answers those. But `id_reused` finishes an id with the first receipt alone.

## The fix

There is no limit only if the journal has a receipt for every nonce of the id. The libraries had no such exception.

## The test

`the_timeout_holds_for_an_id_of_which_the_journal_has_only_some_receipts` in `crates/cli/tests/venue.rs`.
