# A suspension that was signed in advance was refused after an unseat

**State:** mended
**Cost:** None.

## How it showed
In an independent test of the operators' tools, `council review` and `council submit` with `--epochs` said "do not sign or submit" once a validator had been replaced. The stolen key went on paying.

## The cause
A decree's file proves the state that it was drafted against. After an unseat that header needs an anchor, and the file is older than any.

## The fix
Such a proof counts without one, if its state has the true hand-over and members of its own epoch. Retired keys could forge the rest. But a decree of an ended epoch can only suspend, which means the same in any state, and the ledger judges it.

## The test
`test_a_suspension_that_was_signed_in_advance_passes_after_an_unseat` in `check/guards/test_rights.py`.
