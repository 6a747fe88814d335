# A slow reader of the log never learnt why a validator had panicked

**State:** mended
**Cost:** after a panic, other threads that log wait with it, for up to 4 s

## How it showed
An independent check attacked [the log's queue](an-unread-log-hangs-a-validator.md), in a small program built with `panic=abort`, as a release is. The reader took 160 KiB a second and was a full queue behind.
One thread panicked while another logged 50 lines a second. The process aborted, and the panic's message was not in the log.

## The cause
A panic waits 2 s for the queue, and then keeps only its newest 4 KiB. The other threads ran on meanwhile, so those were their lines.

## The fix
No line enters the queue while a panic waits for its own.

## The test
`it_also_gets_the_panic_though_other_threads_go_on_logging`, in `crates/node/tests/logging.rs`. The program that showed it now gets the message too.

## What else was tried
In that program, a quick reader got the message, a stuck one did not prevent the abort, and one that closed its pipe after lines had been dropped did no harm. A million unread lines left it at 4.5 MB.
No validator was built for release. By reading, a line that standard error refuses, as a full pipe does if it is set not to block, is lost and not counted. No promise covers the log, and nothing waits for that line.
