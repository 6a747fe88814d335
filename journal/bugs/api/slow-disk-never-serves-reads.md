# A validator with a very slow disk served no read after a restart

**State:** mended
**Cost:** none

## How it showed
An independent test of the core found it on real processes. With each sync taking 1.2 s, a restarted validator ran and signed, four heights behind, and still refused reads after 90 s.

## The cause
Reads opened only at a height that the validator had ordered itself. Ordering waits for the disk and fetching does not, so it fetched every height.

## The fix
A fetched height opens reads too, if a quorum, with this validator, was below its anchor's round after the start. No quorum can have reached that round before.

## The test
`a_validator_with_a_very_slow_disk_serves_reads_after_a_restart`, in `crates/validator/tests/validator/reading.rs`.
