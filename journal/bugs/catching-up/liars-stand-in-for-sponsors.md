# Liars could take a validator from an honest peer's checkpoint to their own

**State:** mended
**Cost:** none

## How it showed
In a script of one validator among seven. An honest peer and a liar offered one checkpoint. A second liar gave a false answer about heights, and the first then sent the manifest of a later checkpoint, which was taken in its place.

It needs a checkpoint that fewer than `f` honest peers offer. By reading, each time uses up one liar's turn, so it gave the liars more of [the turns that they can stretch](H17-stretched-catching-up.md), and no endless number. [Two other ways](two-liars-keep-their-turn.md) were endless.

## The cause
A later manifest is taken once all the sponsors, or `f + 1`, have moved on or failed. Since any false answer came to count against a download, that count took in peers that had never sponsored it.

## The fix
Only sponsors count.

## The test
`a_liars_false_height_does_not_count_as_a_sponsor_that_has_moved_on`, in `finality/catch_up/tests/checkpoints.rs`.
