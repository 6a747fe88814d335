# One dropped connection to the only archive ended Python's log at once

**State:** mended
**Cost:** a page that nobody holds again takes the whole patience to fail, and each validator is asked for it up to once a second meanwhile

## How it showed

Of 150 addresses in front of four real validators, none lied and only one served the log. It closed a fifth of its connections without an answer.
7 of 30 calls of `log` ended in `UnansweredError` after 1 to 6 s, though the package says that a call goes on for `patience_s`, which was 60 s. No answer was false.

## The cause

[The fix for finding the only archive](python-misses-the-only-archive.md) gave up after one search, and a search does not go back to a validator whose connection has failed once `n − f` have pruned the page.

## The fix

`log` searches again until its patience ends. All 30 calls then succeeded, in 14 s at most.

## The test

`test_the_log_is_read_though_the_only_archive_drops_a_connection_or_two` in `sdk/python/tests/test_ids.py` fails without the fix.
