# A retired key and one liar halted a returning validator for good

**State:** mended
**Cost:** none

## How it showed

An independent test of the core stopped one of four real validators while a decree replaced another. Before it heard of that, it was shown a false header, signed by the retired key and a liar. It halted as forked, and stayed so beside honest peers and after a restart. With the liar silent, nothing committed.

## The cause

It cannot help halting. But a forked validator asked for no hand-over and entered no epoch, though a start that knew the hand-over would have dropped the proof.

## The fix

A forked validator asks for hand-overs. With each it checks its proof as a start does, and enters the new epoch if that no longer counts. What its disk and its execution reported meanwhile is kept for then. It [stays halted until its heights join the hand-over](../disks/a-true-fork-was-called-void.md).

## The test

`a_sleeper_that_a_retired_key_has_halted_goes_on_once_it_has_the_hand_over` and `a_hand_over_that_retires_no_key_leaves_a_forked_validator_halted`, in `crates/validator/tests/validator/turnover`.
