# A payment was in neither of two consecutive statements

**State:** mended
**Cost:** A bare height is refused if the books had it before a hand-over, and the new epoch has paid at or below it.

## How it showed

An independent test of the books found it. A statement ended at the empty height 235. A hand-over dropped that, the next epoch paid at its own 235, and `--from height:235` left the payment out.

## The cause

The books deleted the dropped heights, and kept no note of having answered for them.

## The fix

They note each drop, and refuse a moment whose two meanings differ by a transaction. `height:235@0` says which is meant, and answers name their epoch.

Restored or rebuilt books never had the dropped heights, and an independent test of the fix showed the gap there. They now refuse a bare `--from` wherever a bare cursor is refused above a base. They still take a bare `--to` or `--at` for the chain's own height, or the height of the first receipt after each migration would be refused.

## The tests

`no_payment_falls_between_two_statements_at_a_height_that_was_used_again`, in `crates/cli/tests/following/books.rs`.
