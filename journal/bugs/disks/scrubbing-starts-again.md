# Each start scrubbed from the oldest segment, so most of a large archive was never read

**State:** mended
**Cost:** one more file in the data folder, of 8 bytes, which may be lost

## How it showed
[The journal](../../decisions/034-mending-old-heights.md) admitted it. An archive reads a third of a terabyte a day. If it is restarted more often than a pass takes,
its newer history is never read, and damage there is found only when someone asks. By then no peer may hold the height.

## The cause
The scrubber's place was only in memory.

## The fix
It writes the number of each segment that it begins to the file `scrubbed`, and a start goes on from there. Any number is a valid place,
so the file has no checksum and is never synced. A random start would need no file, but leaves a third unread after the time of one pass.

## The test
`scrubbing_goes_on_after_a_restart_from_where_it_was`, in `crates/store/tests/store/mending.rs`.
