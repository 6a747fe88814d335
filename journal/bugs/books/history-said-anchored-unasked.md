# `index --history` and a finished export said anchored with no validator in reach

**State:** mended
**Cost:** such a run asks the validators once more, and is `anchored: false` offline unless it has `--trust`

## How it showed

An independent test of the clients found it by reading. Exported history can end in heights that a hand-over has given up.

## The cause

[An earlier fix](index-said-anchored-unasked.md) covered only one of the three ways in which a run can end without reading from a validator.

## The fix

All three ask a quorum, in one function. If that shows a new hand-over, the run crosses it.

## The test

`books_from_exported_history_are_anchored_only_if_a_quorum_confirms_their_epoch`, in `crates/cli/tests/following/books.rs`.
