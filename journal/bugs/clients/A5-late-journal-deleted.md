# A5: A venue's program deleted the real journal, if that was put in place after it started

**State:** mended
**Cost:** none beyond those of A1

## How it showed

A program started before its journal's volume was mounted, or before a copy had been put back. An independent check then moved or copied the real journal
to the path. The program's first cycle deleted it, through the command and through the package. With a pruned log, that key could never settle again.

## The cause

The program made an empty journal, found at its first use that the key had settled before, and removed *the path*, which by then was the real file.

## The fix

[The journal is now a cache](../../decisions/080-paying-once-by-number.md), so an empty one is as safe as any, and no program removes one. Writing over a late one would still have lost
its receipts. So before each use a program checks that the path leads to the file that it opened, and that the head is the one that it left. If not, it opens the path again.
The same happens after a failed write, so a `Venue` now outlives a full disk.

## The test

`a_journal_that_is_put_in_place_late_is_taken_up_and_loses_nothing` in `crates/client/src/journal/tests.rs` moves and copies a journal over an open one.
`sdk/python/tests/test_journal.py` does the same for the package.
