# The lab could take its own memory for a starting validator's

**State:** mended
**Cost:** none

## How it showed

On an overloaded machine, `the_next_program_keeps_the_old_rule_until_the_version_is_raised` failed once: validator 3 had used 212 MB at 14.0 s, the instant of its restart. No later sample of any validator's peak passed 59 MB.

## The cause

The lab measures straight after spawning. `posix_spawn` returns just before the child leaves its parent's memory, and `/proc` shows that meanwhile. A small program saw its own 200 MB in a child 4 times in 32,000 starts, each time with the flag `PF_FORKNOEXEC`. It saw none in as many starts when it read `io` first, as the lab does, so this cause is likely and not proved. If the failure returns, look at the killed process's last second.

## The fix

A process with that flag gives no reading. Its peak is read at the next round, and the bound is unchanged.

## The test

None shows it on demand.
