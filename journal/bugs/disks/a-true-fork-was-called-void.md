# After a true fork, a later unseat let the halted validator go on

**State:** mended
**Cost:** a sleeper that a forged header has halted stays so if its peers have pruned the heights that it missed

## How it showed

An independent test put three validators of four back on images. The fourth held a payment that they had lost, and halted as `forked`. They then replaced another validator, and pruned. The fourth fetched that hand-over, took a checkpoint, passed `/health`, and went on serving the lost side's heights. The last release stays halted.

## The cause

A validator went on once a hand-over showed that retired keys could have forged the fork's proof. But a true header of that epoch is just as unproved, and nothing held the validator's own against the hand-over's base.

## The fix

A void proof only lets it enter the new epoch. It stays halted there, also after a restart, and fetches heights but no checkpoint. It goes on once its own heights reach the hand-over's base, and takes none that does not follow from its last.

## The test

`an_unseating_leaves_the_lost_side_of_a_true_fork_halted` and `the_lost_side_of_a_true_fork_takes_no_checkpoint_when_its_peers_have_pruned`, in `crates/validator/tests/validator/turnover`.
