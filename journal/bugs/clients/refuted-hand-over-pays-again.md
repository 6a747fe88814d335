# A receipt that refuted a plain hand-over was dropped, and paid again

**State:** mended
**Cost:** the id is `forked` until a hand-over admits the loss

## How it showed

A review of the design found it, for old images that go through a hand-over.

## The cause

The venue took any receipt above a base as given up, though the hand-over claimed to give up nothing.

## The fix

It fails as `forked`, and shows the header to the validators.

## The test

`a_receipt_that_refutes_a_plain_hand_over_is_a_fork_until_a_later_one_gives_it_up`, in `crates/cli/tests/following`.
