# SIGTERM during a start did not end a validator with 0

**State:** mended
**Cost:** none

## How it showed
[An independent check](../../reviews/runs-of-the-check.md) sent SIGTERM 111 times, from 0.1 s after a start. Five times the process died of the signal, where P36 promises the status 0. Nothing was lost.

## The cause
The signal was caught only after the start, so that it could cut a long one short.

## The fix
It is caught before the config is read. During the start it ends the process at once, with 0. That is as safe as a crash.

A second check cut 200 starts short, by SIGTERM and SIGINT, alone, repeated and after SIGHUP or SIGSTOP. Each ended with 0, and then no validator had forgotten or was convicted, and the log passed the audit. A whole start took only 0.14 s there.
It waited each time for the handler to be set, which took about 3 ms from the launch. A signal before that still kills the process, as it does any program. It has opened nothing by then.

## The test
`a_signal_during_the_start_ends_it_cleanly`, in `crates/cli/tests/node.rs`.
