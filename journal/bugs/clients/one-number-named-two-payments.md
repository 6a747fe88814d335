# Beside a `net` line, one number named two payments

**State:** mended
**Cost:** A trade has no number unless its cycle is seen to be all nets. Books gain a row for each such net.

## How it showed

An independent test of the clients sent a `net` of two trades, and then a `settle` that failed. `submit` called the failure line 2, and `nonce 0 ID:2` said `ok`, of the second trade. Events gave both that number. A net whose only trade failed was `ok` too.

## The cause

A plain line was numbered by its nonce, and a trade by the trades before it. Those agree only in a cycle of one kind. A net's own outcome is a success whatever its trades do.

## The fix

Trades are counted only in a cycle that is all nets, by `CycleLine::trades_before`, which reports, events and books share. `Outcome::verdict` never calls a net with a failed trade `ok`. See [decision 560](../../decisions/560-what-a-lines-number-names.md). Rows that an earlier release has entered keep their numbers.

## The tests

`every_interface_tells_the_truth_of_every_line…` in `crates/cli/tests/cli/venue/lines.rs`.
