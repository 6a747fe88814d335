# Too low a `--free-from` reopens a range that the venue had ended itself

**State:** partly mended
**Cost:** a journal that has ended a range is of version 5

## How it showed

It was found in mending [a freed id that was paid again](free-from-repays.md). A venue ends a range with `withdraw
--through`, and later frees that range. A cycle under one of those ids was then paid, unless the journal had begun it.
A `--give-up` of that withdrawal did the same. Nothing that was paid is paid again.

## The cause

A thief uses up a venue's ids with the very same batch, signed by the same key, and `--free-from` exists to undo that.
The journal did not record its own ranges.

## The fix

The journal records each range that it ends, and withdraws any of those ids again before it could be paid.

Without that journal, or if an earlier release ended the range, it is still reopened. The venue's range and a thief's then give the same chain, the same
`--free-from` and the same command, and the second must be paid. [A review](../../reviews/the-tests-that-protocol-11-changed.md) found that sound, unless
the venue says more. It proposed that the new key name the last height that the venue vouches for. That was not built:
it would be a second number to get right, for a venue that got the first one wrong.

## The test

`a_journal_keeps_its_own_range_ended_and_its_own_id_from_another_cycle` in `crates/cli/tests/venue`.
`an_id_of_a_range_that_the_venue_ended_itself_stays_ended_without_its_journal` is expected to fail.
