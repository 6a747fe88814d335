# H18: Liars' junk pushed committed history off the disk

**State:** mended
**Cost:** a full folder rewrites the segments that are mostly not heights, as an archive does, and so keeps more files

## How it showed
In a test of the store, liars had twins and lapsing parcels logged to several times `retention_mb`. All the heights together would have fitted easily, and the early ones were gone.
A venue or an export that was away for minutes could so have needed an archive.

## The cause
A full folder first removed its oldest segments, and compacted only if that made no room.

## The fix
It compacts first. A segment that is over half heights is still left alone, so junk can at most halve the history that is kept.

## The test
`compaction::what_is_never_ordered_goes_before_any_height_does`, in `tidewater-store`.
