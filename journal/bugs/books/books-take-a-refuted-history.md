# `index` and `audit` take a history that their `--epochs` refutes

**State:** open
**Cost:** None, since it is not mended.

## How it showed

It was found by an independent test of the books. After an unnoticed fork and a plain hand-over, an epochs file made `verify` call a lost receipt `forked`. Offline, with that file and an export of the lost side, `audit --history` passed with `anchored: true`. `index --history` filled new books, whose statement showed the lost payment with no mark.

## The cause

Probably neither asks `Chain::has_lost` about the heights that it reads from a history. That has not been traced in the code.

## The fix

None has been tried. Both should hold each header against the proved digests, as [`verify` does](lost-side-still-verifies.md).

## The tests

In `crates/cli/tests/following/ancestry.rs`, `new_books_refuse_a_history_that_their_epochs_file_refutes` and `an_audit_refuses_a_history_that_its_epochs_file_refutes` are expected to fail.
