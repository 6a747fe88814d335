# The lab's `exec` gave no report for a trace that `run` passed

**State:** mended
**Cost:** none

## How it showed
A line's `first_nonce` left too few nonces for its transactions. `run` counted it as refused and passed. `exec` ended with an error.

## The cause
Only the client refused such a line, or one with a `max_batch` of 0, and `exec` has no client.

## The fix
The reader of traces marks both as refused, for every command.

## The test
`exec_passes_over_the_lines_that_a_client_refuses` in `crates/lab/tests/exec.rs`.
