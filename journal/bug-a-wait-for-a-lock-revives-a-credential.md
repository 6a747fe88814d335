# A long wait for the other API thread could make a spent credential good again

**State:** mended
**Cost:** none

## How it showed
An independent check read the code that [now runs on two threads](bug-reads-wait-beside-hostile-venues.md), and a unit test bore it out. It was not seen in a running validator.

## The cause
No credential from before a start is taken, unless the wall clock has since lost 10 s against the monotonic one. The first clock was read before the lock on credentials was taken, and the second after.
With two threads that lock can be held by the other, which may be waiting for the disk. A wait of 10 s looked like a clock that had been set back.
So within a minute of a start, a credential that had been spent just before it could be taken again.

## The fix
Both clocks are read before the lock. A process that is frozen for 10 s in the microseconds between the two readings is still misled, as it was with one thread.

## The test
`a_long_wait_for_the_lock_is_not_taken_for_a_clock_that_was_set_back`, in `crates/api/src/server/credentials.rs`.
