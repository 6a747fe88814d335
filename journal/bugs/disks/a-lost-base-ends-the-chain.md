# A chain cannot go on if its base is lost

**State:** mended
**Cost:** A quorum and the council can give up receipts of earlier epochs too.

## How it showed

In an independent check, two of four disks were lost, and a third had stopped far behind. A hand-over took its base from the fourth, which was then lost before the start.
A second hand-over, with `--give-up`, was refused: "the hand-over has a base outside its epoch". The third disk still held the earlier history.

By reading, a liar can do the same. It reports the highest height, over 256 above the others', and then never serves the state.

## The cause

A plan's base had to be in the ending epoch, or be that epoch's own base. With `--give-up`, a validator signs a base that it cannot reach.

## The fix

A hand-over that gives heights up [may go back into an earlier epoch](../../decisions/127-a-hand-over-may-go-back.md).

## The test

`test_a_chain_goes_on_from_a_lower_disk_if_its_base_is_lost` in `check/migration/test_validators.py`, which was an expected failure, and
`a_chain_whose_base_is_lost_goes_on_from_the_best_disk_that_is_left` in `crates/hand-over`.
