# On a private chain, a net's reference omits a payee's trades that have their own

**State:** mended in protocol 13. A chain of 12 has it until it is raised
**Cost:** protocol 13. A leaf for each net that has a reference, and a path of about 300 bytes in each view whose lines hide it. Not timed

## How it showed

An independent test of the books paid a venue 900.00 and 0.03 in one net. The payee looked the net's reference up, and found only the 0.03, since the other trade had a reference of its own.

## The cause

A line of a view has one reference: its trade's, or else its net's. So a net named N with the trades T and an unnamed one gives the payee the very bytes of an unnamed net with the trades T and N. No client can tell those apart, and if every trade has a reference, the net's is not in the view at all.

## The fix

From 13 such a net's reference has a leaf of its own, and a line says when it hides one. [The decision](../../decisions/621-additions-that-old-clients-skip.md) says why it is not in the line. The books keep it as the withheld net's reference, and a lookup lists that net's trades.

## The tests

`a_nets_reference_lists_every_trade_that_paid_a_venue_of_a_private_chain` in `crates/cli/tests/cli/venue/answers.rs` failed before. `a_view_proves_the_reference_of_a_net_whose_trade_has_its_own`, among the ledger's tests of privacy, leaves one out and forges one. `check/migration/test_online.py` has the release of 12 read the same heights.
