# A good draft that was given again was refused as postdated

**State:** mended
**Cost:** none

## How it showed
A drafter started again and repeated `draft`, while the validators that answered first served an old height. The cosigner refused the result, in Rust and in Python. Nothing was paid or lost.

## The cause
`draft` gives the journal's batch with a new read, which is only as recent as some honest validator. Since [a batch has a date](../time/A7-clock-jump.md#a-draft-that-was-signed-before-the-time-stuck), a read from before that date no longer serves.

## The fix
If the read is older than the batch, `draft` reads the present.

## The test
`a_draft_that_is_given_again_proves_its_own_date`, in `crates/node/tests/api/cosigning.rs` and `sdk/python/tests/test_cosigning.py`.
