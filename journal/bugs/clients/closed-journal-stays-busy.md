# A journal that had been closed stayed `journal_busy` while another thread started a child process

**State:** mended
**Cost:** none

## How it showed

A program closed a journal and opened it again at once, while another of its threads was starting a process. The second opening was refused as busy.

## The cause

A lock by `flock` lasts until every copy of the descriptor is closed, and a child has a copy between its `fork` and its `exec`.

## The fix

Both libraries unlock the file before they close it.

## The test

`a_journal_that_is_closed_is_free_though_a_child_still_has_its_descriptor` in `crates/client/src/journal/tests.rs`, and its like in `sdk/python/tests/test_journal.py`.
