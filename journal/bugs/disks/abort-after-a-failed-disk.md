# A validator aborted after it had reported a failed disk

**State:** mended
**Cost:** none

## How it showed

In [an independent check](../../reviews/the-check-at-97e22ac3.md), one stop of 272 ended by SIGABRT after `disk_failed`, with no panic in its log. There was no core dump.

## The cause

After a failure, `main` returned while the other threads ran. By reading, that can abort in two ways. Which one happened is not known.

- `exit` runs AWS-LC's destructors, which free its global random generator under any thread that is in a TLS handshake. That library aborts on whatever it does not expect.
- The log takes no line after the error. So a later panic printed nothing, and still aborted.

## The fix

A failed validator ends by `_exit`, and a thread that panics after the last line waits for that. Joining the threads was the other way, but one may hang on the failed disk.

## The tests

`a_failure_ends_it_with_status_1_and_runs_no_destructor_under_its_threads` in `crates/cli`, with a destructor of its own, and `a_panic_after_the_last_line_does_not_change_the_status` in `crates/node`.
