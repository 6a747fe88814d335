# One bad row of a directory stopped every cycle, and ditto marks could drop a row

**State:** mended
**Cost:** none

## How it showed

An independent test repeated a name. The gateway refused even cycles with no names, and logged nothing. And in a file with a space after each comma, two ditto marks hid the row `B, EUR`, so that a bare `B` was paid in dollars.

## The cause

The file was taken whole or not at all. The exception for prose took the hidden row for an address.

## The fix

[A bad row spoils only its own names](../../decisions/260-a-directory-is-held-against-the-chain.md), and is logged.

## The test

`a_bad_row_costs_only_its_own_names_and_makes_no_shared_id_unique` and `stray_quotes_never_drop_a_row_in_silence_or_join_two`, in `crates/cli/src/venue/directory/tests.rs`.
