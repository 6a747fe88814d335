# B14: A `chmod` of its journal stopped a venue for as long as its longest draft lived

**State:** mended
**Cost:** none beyond those of A1

## How it showed

With a draft of one day open, an independent check changed the journal's mode, or moved it. Every call was still unanswered after 90 s, and so was `withdraw`,
which alone could have ended the wait.

## The cause

A journal whose change time did not fit its stamp took itself for a copy. It then recovered itself before any use, and a recovery waited until nothing
that the key had signed could still commit.

## The fix

[A copy is now harmless](../../decisions/080-paying-once-by-number.md). The stamp, the recovery and its wait are gone.

## The test

`a_journal_that_is_moved_or_has_its_mode_changed_holds_up_nothing_for_a_long_draft` in `crates/node/tests/api/cosigning.rs`.
