# `paid` says that a barred id may yet commit

**State:** open
**Cost:** none

## How it showed

It was noted while bars were being mended. A suspended venue withdraws an id, and is told that nothing more that its key signs under it can be paid. `paid` still gives the `state` as `unfinished`, and says that what has been signed "MAY YET COMMIT". No money moves, but `paid --cycle` lists no lines to send again.

## The cause

`paid` judges an id by its used nonces, and a bar uses none. The gateway's read of a cycle makes the same call.

## What is left

No fix has been tried. `withdrawn` would say too much, since a new key lifts a bar. So the command, the gateway and both libraries need one more state. Repeating `withdraw` after `resume` gives the final answer.

## The test

`test_paid_does_not_say_that_a_barred_id_may_yet_commit`, in `check/guards/test_bars.py`, is expected to fail.
