# A validator aborted after it had reported a failed disk

**State:** mended
**Cost:** none

## How it showed

In [an independent check](../../reviews/the-check-at-97e22ac3.md), one stop of 272 ended by SIGABRT after `disk_failed`, with no panic in its log. There was no core dump.

## The cause

After a failure, `main` returned while the other threads ran. By reading, that can abort in two ways. Which one happened is not known.

- `exit` runs AWS-LC's destructors, which free its global random generator under any thread that is in a TLS handshake. That library aborts on whatever it does not expect.
- The log takes no line after the error. So a later panic printed nothing, and still aborted.

The first was later reproduced on the program of `a7e4c72`, with a preloaded destructor that sleeps for 3 s. A thread that made its first handshake in that time aborted the process, with nothing in the log, in 2 runs of 2. With no handshake it exited with 1. AWS-LC seeds each thread's generator from the global one, and aborts if that is gone.

## The fix

A failed validator ends by `_exit`, and a thread that panics after the last line waits for that. Joining the threads was the other way, but one may hang on the failed disk.

A clean stop ends that way too. It joins the threads that shake hands, but the quiet one is scoped, and a scope does not wait for a thread's own destructors. No abort of a clean stop was ever seen.

## The tests

`a_failure_ends_it_with_status_1_and_runs_no_destructor_under_its_threads` and `a_clean_stop_runs_no_destructor…` in `crates/cli`, with a destructor of their own, and `a_panic_after_the_last_line_does_not_change_the_status` in `crates/node`.
