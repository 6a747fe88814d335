# `books reference` said `ok` for a net whose trades had failed

**State:** mended
**Cost:** None.

## How it showed

An independent test of the clients found it. The reference was the net's own, and its only trade was short of funds.

## The cause

The table and CSV gave the outcome of the net, which is always `ok`.

## The fix

They have a row for each trade that failed.

## The tests

`a_nets_own_reference_does_not_call_a_failed_trade_ok`, in `crates/cli/tests/books.rs`.
