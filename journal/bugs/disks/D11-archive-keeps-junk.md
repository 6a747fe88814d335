# D11: An archive kept liars' junk for ever

**State:** mended
**Cost:** an archive writes the heights of a segment a second time if they are under half of it, which at 150 validators is usual

## How it showed
By [arithmetic](../../decisions/045-what-is-never-ordered.md), 49 liars can have about 35 MB of twins and lapsing parcels logged in a second. A test of the bound on disks even asserted that an archive gained over 100 GB a day.

## The cause
Segments were compacted only when a folder was over its size, and an archive has none.

## The fix
An archive compacts every segment whose rounds are all collected and of which at most half is heights. So what is never ordered can at most double its size.

Batches that are ordered and then dropped, such as replays, are part of certified heights and stay. The budget for waste holds those to 56 kB a second for each liar.

## The test
`compaction::an_archive_keeps_every_height_and_not_the_parcels_that_lapsed`. The simulator's bound on an archive's disk no longer grows with time.
