# A chain cannot go on if its base is lost

**State:** open
**Cost:** none yet

## How it showed

In an independent check, two of four disks were lost, and a third had stopped far behind. A hand-over took its base from the fourth, which was then lost before the start.
A second hand-over, with `--give-up`, was refused: "the hand-over has a base outside its epoch". The third disk still held the earlier history.

By reading, a liar can do the same. It reports the highest height, over 256 above the others', and then never serves the state.

## The cause

A plan's base must be in the ending epoch, or be that epoch's own base. With `--give-up`, a validator signs a base that it cannot reach.

## What would mend it

Either a hand-over may go back into an earlier epoch, which every verifier would have to learn, or signers first get the base's state. Neither has been tried.
Until then, copy the only folder that has the base before anyone signs.

## The test

`test_a_chain_goes_on_from_a_lower_disk_if_its_base_is_lost` in `check/migration/test_validators.py`, which is expected to fail.
