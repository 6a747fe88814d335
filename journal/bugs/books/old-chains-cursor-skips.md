# A cursor of an earlier chain skipped its successor's first payments

**State:** mended
**Cost:** None.

## How it showed

An independent test of the clients found it. `statement --follow` kept its cursor across the move, and waited for the successor to reach that height.

## The cause

A cursor named no chain.

## The fix

It has the start of the chain's id, and fails at once with `bad_cursor` on another. An earlier release's cursor gains that when it is next saved.

## The tests

`a_cursor_of_another_chain_is_refused_before_its_height_is_reached`, in `crates/cli/tests/following/cursors.rs`.
