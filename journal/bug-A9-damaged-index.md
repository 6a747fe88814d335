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

## The test
`a_damaged_index_of_a_sound_segment_is_mended_with_no_peer` and `an_index_that_was_rebuilt_stays_mended_after_a_restart`, in
`crates/store/tests/store/mending.rs`.

## What is left
The look-up that finds the damage is answered `not_held`, and so are others for about a second.
