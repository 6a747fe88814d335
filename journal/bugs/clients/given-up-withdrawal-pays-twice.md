# After a `--give-up`, a withdrawn id was paid beside its replacement

**State:** mended
**Cost:** none

## How it showed

An independent test of the clients withdrew an id, paid its cycle under another, gave both up, and repeated what was
unfinished. Both were paid.

## The cause

Only `resume` made a given-up withdrawal again.

## The fix

So does every call that would sign under that id.

## The test

`a_cycle_whose_withdrawal_was_given_up_is_withdrawn_again_and_not_paid`, in `crates/cli/tests/following`.
