# A validator hangs when nobody reads its log

**State:** open
**Cost:** none

## How it showed
In [an independent check](runs-of-the-check.md), one validator of four logged to a pipe that was open, full and not read. Another was killed, which is logged.
The first then stopped answering `/health`, a cycle got no answer in 15 s, and SIGTERM did not end it in 10 s. That breaks P36: nothing but its disk or a divergence stops an honest validator.
No answer was false. A pipe that was closed, and a device that was full, did no harm.

A log collector that hangs can do this, and one that many validators share could stop them together.

## The cause
Each thread writes its own lines to standard error, and waits until they are taken: `crates/node/src/logging.rs`.

## The fix
None has been tried. One thread could write the lines from a bounded queue that drops what does not fit. The exit would have to wait a moment for it, so that `error[code]` is still the last line.

## The test
`it_can_be_stopped_when_nobody_reads_its_log`, in `crates/cli/tests/node.rs`, is expected to fail. It shows only that SIGTERM does not end the process.
