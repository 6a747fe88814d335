# A start on a full disk could cut off the last vertex that it had signed

**State:** mended
**Cost:** none

## How it showed
On a simulated disk, an independent check logged an own vertex with 150 acknowledgements. The store then stopped just after it had begun a segment,
and started on a full disk that copies on writing. It had forgotten what it signed. Disks of one size fill together, and with more than `f` forgotten the chain waits for its operators.

## The cause
[A start writes again](a-failed-call-passes-for-an-answer.md) the blocks that nothing shows to have been synced, and cuts off those for which there is no room. It spared a segment's first block, which is synced before the segment has a name.
But so is all of its first entry, which repeats the last own vertex. With about 100 acknowledgements that takes a second block.

## The fix
Every block after a segment's first write says that that write was synced. So if neither a block nor the watermark says that any was, the segment has only its first write, and it is left alone.

A second person looked, by reading, for something unsynced that a start could now return. There is none: a segment is published before anything more is written to it, a later block that is torn is cut off, and one that is
refused and then read ends the start. Damage to the first write counts as having forgotten, so it makes no twins.

## The test
`a_start_keeps_a_large_last_vertex_that_the_watermark_does_not_cover`, in `crates/store/tests/store/calls.rs`. It fails without the fix.
The test after it fails each call in turn while such vertices fill segments. A start, on a full disk or not, then returned nothing that a power cut took.
