# A sleeper learnt of no checkpoint until the new epoch had a height

**State:** mended
**Cost:** none

## How it showed
An independent test of the core crashed one validator of four just as an epoch began, and started another whose next height was pruned. A payment waited 31 s.

## The cause
A validator learns the named checkpoint from the highest header that it is shown. Headers of an ended epoch are no witnesses, so it was shown none, and asked for pruned heights until its start's patience ran out.

## The fix
The hand-over's last header counts as known, so it names the checkpoint. It also gives the figures by which a checkpoint is judged quicker than the heights.

## The test
`a_sleeper_finds_the_checkpoint_of_an_epoch_that_has_no_height_yet`, in `crates/validator/tests/validator/turnover`.
