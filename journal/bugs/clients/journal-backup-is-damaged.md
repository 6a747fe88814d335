# A backup of a busy journal gave none of its receipts

**State:** mended
**Cost:** a damaged journal leaves one more file

## How it showed

An independent test of the clients uploaded a running gateway's journal with a tool that takes a file's size before it reads. Every copy was `damaged_journal`.

## The cause

The copy had a newer head than its size. Any flaw made the whole file unreadable, although the entries before it were whole.

## The fix

A flawed journal is still refused, since it may have lost unfinished ids. But the entries before the flaw are copied to a journal beside it, which the error names. That is an older journal, which is always safe.

## The test

`the_entries_before_a_flaw_are_saved_as_an_older_journal` in `crates/client`.
