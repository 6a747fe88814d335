# A9: One bad bit in an index made a sound segment `not_held` for ever

**State:** mended
**Cost:** rebuilding reads the segment once, up to 64 MiB, on the thread that serves history to peers

## How it showed
On the only archive of four validators, one bit of an `index-N` was flipped. A receipt was `not_held`, also after a restart, and `audit` failed.

## The cause
A start checks only an index's footer. A row that could not be read meant "no such height", and the only cure was a peer that held the
height. A bad row of nonces was not even noted.

## The fix
A reader that cannot read an index flags it. The scrubber's next step checks that the file really is damaged, rebuilds the index from the
segment, and removes the file. The new index is served from memory until maintenance writes it, and a start rebuilds a missing one.
At most eight wait in memory.

As first written, this made a disk that refused all reads for a few seconds lose heights for good: the index looked damaged, the new one named nothing, and an archive
removes a segment whose index names no height. So if the disk refuses a block of the segment, the old index stays unless the new one has all its heights.

## The test
`a_damaged_index_of_a_sound_segment_is_mended_with_no_peer` and `an_index_that_was_rebuilt_stays_mended_after_a_restart`, in
`crates/store/tests/store/mending.rs`, and `reads_that_fail_for_a_while_cost_an_archive_no_height` beside them.

## What is left
The look-up that finds the damage is answered `not_held`, and so are others for about a second. A block that the disk never reads again, in a segment whose index is damaged too, leaves that index to the peers to mend.
