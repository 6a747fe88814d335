# A long wait for the other API thread could make a spent credential good again

**State:** mended
**Cost:** none

## How it showed
An independent check read the code that [now runs on two threads](reads-wait-beside-hostile-venues.md), and a unit test bore it out. It was not seen in a running validator.

## The cause
No credential from before a start is taken, unless the wall clock has since lost 10 s against the monotonic one. The first clock was read before the lock on credentials was taken, and the second after.
With two threads that lock can be held by the other, which may be waiting for the disk. A wait of 10 s looked like a clock that had been set back.
So within a minute of a start, a credential that had been spent just before it could be taken again.

## The fix
Both clocks are read before the lock, and the monotonic one first. In the other order, a process that was frozen for 10 s between the two readings was misled in the same way.
Now a pause can only hide that a clock was set back, for that one request. A clock that [really is set back](S4-credential-from-the-future.md#what-that-left) is another matter.

## The test
`a_long_wait_for_the_lock_is_not_taken_for_a_clock_that_was_set_back` and `nor_is_a_process_that_is_frozen…`, in `crates/api/src/server/credentials.rs`.
