# After a backup was copied over its folder, a validator served one height as another

**State:** mended
**Cost:** a start opens each segment for its size, and scans again any that was cut short

## How it showed
An independent test of the store found it on real processes. A backup of an archive was copied back with `cp -a`, after the segment that was open in it had been compacted. `/v1/headers/1447` gave height 193, and the validator then stopped with a false `diverged`.

## The cause
The folder kept the compacted segment's index beside the backup's segment. A start believed any index but the last, and no read checked which height it had found.

## The fix
- An index is believed only if it names its segment's size. A hand-over reads folders by the same rule.
- Each read checks its height. If sound bytes are not that height, the index is rebuilt, with no peer. That covers two versions of one size.
- `page-roots`, the other derived file, has its last page checked against the log at a start. That has no test of its own.

## The test
`the_index_of_another_version_of_a_segment…`, in `crates/store/tests/store/mending.rs`.
