# A start or a compaction threw away sound heights that it could not read just then

**State:** mended
**Cost:** availability: a validator does not start while its disk refuses over 16 blocks of a file that the start needs

## How it showed
An attack on [the fix for damaged indexes](../disks/A9-damaged-index.md), on the simulated disk. In each of three cases every segment was sound, and heights were lost.

1. The disk refuses reads, and takes writes, during a start.
2. It does so while a segment is compacted, which an archive now does with most.
3. One block of an index is damaged, and its segment is compacted before any reader has noticed.

Peers mend that only if one still holds those heights.

## The cause
A block that the disk refused counted as damaged. So a start took every index and checkpoint for damaged, wrote empty indexes and removed the checkpoints.
Compaction looked for each height through the index, and left out any that it did not find.

## The fix
Before anything is given up for a block that was refused, the whole file is read again. The refusals count as damage only if they are bad sectors: at most 16, refused again, while the rest is read.
Otherwise a start ends with `disk_failed`, and compaction waits for the next segment. Compaction also searches the segment itself for a height that the index does not give.

## The test
In `crates/store/tests/store`, one for each case: `a_start_while_reads_fail_costs_no_height_and_no_checkpoint`, `reads_that_fail_while_segments_are_compacted_cost_no_height` and
`a_damaged_index_costs_no_height_when_its_segment_is_compacted`. `a_bad_sector_in_any_kind_of_file_does_not_stop_a_start` guards the other side.

## What is left
Nothing can tell a bad sector from a few blocks that are refused twice and would be read later. Those are damage, and their heights are fetched from peers.
A segment with over 16 bad sectors holds up compaction until the scrubber has had its heights fetched. None of this was run on a real disk.
