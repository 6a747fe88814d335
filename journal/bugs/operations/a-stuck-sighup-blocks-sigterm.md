# SIGTERM was ignored while a SIGHUP waited for the genesis

**State:** mended
**Cost:** none

## How it showed
An independent check put a pipe in place of a running validator's genesis, as a stand-in for a mount that hangs, and sent SIGHUP and then SIGTERM. The process did not end, where P36 promises the status 0.

## The cause
One thread took every signal, and on SIGHUP it read the genesis itself.

## The fix
SIGHUP has a thread of its own.

## The test
`it_can_be_stopped_while_a_sighup_waits_for_the_genesis`, in `crates/cli/tests/node.rs`.
