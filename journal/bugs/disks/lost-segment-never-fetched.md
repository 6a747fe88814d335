# A missing segment was never noticed

**State:** mended
**Cost:** a gap that a checkpoint left beside a removed segment is fetched too

## How it showed
An independent test of the store found it on real processes. With one full `log-` file removed, a validator that was no archive gave no warning, and answered `not_held` for 116 of 281 receipts that its peers held.

## The cause
Only an archive looked for gaps, since a checkpoint leaves one too. Damage in the last segment had the same fault: its index left the heights out, and compaction could remove the bad block before the scrubber came.

## The fix
A start notes the heights that are missing wherever the segments' numbers skip, a scan meets damage, or a segment is not the size that its index says. It needs no orphaned index, so it also works if both files are gone, and after another restart.

## The test
`a_segment_that_has_gone_or_was_cut_short…` and `damage_in_the_last_segment_is_known_from_the_start`, in `crates/store/tests/store/mending.rs`.
