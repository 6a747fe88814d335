# A withdrawal that was given up was forgotten

**State:** mended
**Cost:** none

## How it showed

In an independent check a standby withdrew an id, and a hand-over gave that height up. Its journal listed nothing as unfinished, and the id was then paid.

## The cause

The journal dropped a given-up id unless it had signed something for it. By reading, one that it had signed and then withdrawn was listed, and `resume` would have paid it.

## The fix

Every given-up id is listed, and `resume` repeats a given-up withdrawal.

## The tests

`every_given_up_id_is_unfinished_again_and_resuming_repeats_a_withdrawal` in `crates/cli`.
