# E5: Two checks could fail by chance

**State:** mended
**Cost:** none

## How it showed
A liar's process sometimes exited with 2 at SIGTERM, which broke two runs of an independent check.

`receipts_hold_when_every_machine_with_validators_dies_and_resumes` failed once, and its output was not kept. When every sync is made to take
0.5 s it fails with `the network was not ready at --start-at`. That is the likeliest cause, and the only one that was found.

## The cause
Two of the liar's threads wrote the tally through one draft, so one could rename it from under the other.

The test gave its network a fixed 10 s to start, and a start takes some twenty syncs in a row.

## The fix
The tally is read and written under a lock.

The lab now says at once that the network missed its start. The test then sets up a new one, further ahead. That is before the fault, and
before anything is judged. The run that is judged is as it was, and still may have no warning.

## The test
`two_threads_can_write_the_tally_at_once`, in `crates/adversary/src/process.rs`, and
`a_network_that_misses_its_start_says_so_at_once_and_can_be_set_up_again`, in `crates/lab/tests/processes/machines.rs`.
