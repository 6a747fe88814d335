# Going private changed old lookups' answers

**State:** mended
**Cost:** None.

## How it showed

An independent test of the books looked a payment up before and after a decree made the chain private. It lost the other venue's leg.

## The cause

Once any view had been entered, other venues' accounts were hidden at every height.

## The fix

They are hidden from the first private height on. That height is in the books' notes, since a reader in PostgreSQL may have no right to the later table `first_view`.

## The tests

`going_private_changes_no_old_lookup_and_a_net_lists_each_trade_once` in `crates/cli/tests/cli/venue/answers.rs`.
