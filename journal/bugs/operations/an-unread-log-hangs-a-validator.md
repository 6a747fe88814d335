# A validator hung when nobody read its log

**State:** mended
**Cost:** a reader that is 1 MiB behind loses lines, a kill loses those still queued, and an exit or a panic waits up to 4 s for a stuck reader

## How it showed
In [an independent check](../../reviews/runs-of-the-check.md), one validator of four logged to a pipe that was open, full and not read. Another was killed, which is logged.
The first then stopped answering `/health`, a cycle got no answer in 15 s, and SIGTERM did not end it in 10 s. That breaks P36: nothing but its disk or a divergence stops an honest validator.
No answer was false. A pipe that was closed, and a device that was full, did no harm.

A log collector that hangs can do this, and one that many validators share could stop them together.

## The cause
Each thread wrote its own lines to standard error, and waited until they were taken. So did a panic, and the last line, `error[code]`. If that one could not be written, the process panicked, and so lost its exit status.

## The fix
One thread writes them all, from a queue of 1 MiB: `crates/node/src/logging.rs`. A full queue drops its oldest lines, so last words always fit, and a warning stands in the gap with their number.
An exit or a panic waits 2 s for the queue, then drops all but the last 4 KiB and waits 2 s more. Other threads' lines [wait behind a panic](a-panic-is-pushed-out-of-the-log.md). No line follows `error[code]`. A validator writes nothing to standard output.

A signal during the start ends the process at once, as a kill does, without waiting for the queue.
What Rust itself prints at a stack overflow or a failed allocation does not go through the queue, so that abort would still wait for a stuck reader. Neither was tried.
That validator has crashed already, so it counts as down either way, though it may then have to be killed.
`index` and `history` still wait for theirs, like any command. No promise covers that, and no validator waits for them.

## The test
In `crates/cli/tests/node.rs`: `it_goes_on_signing_and_answering_when_its_log_is_full_or_closed`, `it_can_be_stopped_when_nobody_reads_its_log` and `an_error_that_cannot_be_written_keeps_its_status`.
All three fail without the fix, and the run that showed the bug now passes.
`crates/node/tests/logging.rs` accounts for every line, the error and a panic's message, with readers that are quick, slow, stuck and gone.
