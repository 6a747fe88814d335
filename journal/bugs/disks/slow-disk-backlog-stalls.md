# After a disk had hung, its validator worked through stale syncs for minutes

**State:** mended
**Cost:** none

## How it showed
An independent test of the core found it on real processes. One disk of four hung for 20 s and then took 300 ms a sync, and another validator was killed. No height came for about two minutes.

## The cause
While its own vertex waited for the disk, the validator echoed the others' vertices, and each echo asked for a sync. The log's thread made those 200 syncs one by one, ahead of the next vertex.

## The fix
Group commit: the thread appends all that waits, and syncs once.

## The test
`a_hundred_syncs_that_wait_for_the_disk_take_it_a_few_operations`, in `crates/node/src/threads/log.rs`.
