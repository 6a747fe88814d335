# A start that could read neither the watermark nor the end of its log cut off synced blocks

**State:** mended
**Cost:** availability: such a start ends with `disk_failed`, or, if only a few sectors are bad, counts as a damaged disk

## How it showed
[The independent check](../../reviews/checks-of-the-first-fixes.md#after-the-last-fix) made `pread` fail on both, for one start. With that at all four validators, ten payments that had receipts were undone.

## The cause
A block that the disk refused counted as torn, unless a later block or the watermark showed that it had been synced. With the watermark unread too, nothing did.
The tail was cut before [the check for refused blocks](../catching-up/unread-heights-are-thrown-away.md) looked at that file.

## The fix
If the watermark says nothing of the last segment and the disk refuses some of its blocks, nothing is cut. The start ends with `disk_failed`, unless those are a few bad sectors. Then the validator has forgotten what it signed, as after any damage.
[Other failed calls](a-failed-call-passes-for-an-answer.md) were mended later.

## The test
`a_start_that_cannot_read_the_watermark_cuts_off_no_block_that_it_cannot_read`, in `crates/store/tests/store`. Without the fix a block is cut, and the validator believes the rest.
