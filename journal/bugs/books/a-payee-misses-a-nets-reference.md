# On a private chain, a net's reference omits a payee's trades that have their own

**State:** open
**Cost:** None yet.

## How it showed

An independent test of the books paid a venue 900.00 and 0.03 in one net. The payee looked the net's reference up, and found only the 0.03, since the other trade had a reference of its own.

## The cause

A line of a view has one reference: its trade's, or else its net's. So a net named N with the trades T and an unnamed one gives the payee the very bytes of an unnamed net with the trades T and N. No client can tell those apart, and if every trade has a reference, the net's is not in the view at all.

## What is left

A view must carry the net's reference beside the trade's. A header commits to views, so that takes a new protocol. The books would then set the withheld transaction's `reference` from it. Until then, a payee looks a trade up by its own reference.

## The tests

`a_nets_reference_lists_every_trade_that_paid_a_venue_of_a_private_chain` in `crates/cli/tests/cli/venue/answers.rs` is expected to fail.
